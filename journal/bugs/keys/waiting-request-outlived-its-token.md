# A request that waited for the vault could outlive its token

**How it showed.** A folder that is an old copy lists a withdrawn token until it has read the vault. A change that was sent with that token waited for the vault, and could then be made.

**Found by.** A reading of the fix for withdrawn tokens. It was not seen on real processes.

**Cause.** Another goroutine ends a withdrawn token's requests, so that raced with the news of the vault.

**Fix.** Each attempt at the change checks the token again.

**Test.** `TestAChangeThatWaitsForTheVaultIsNotMadeOnceItsTokenIsWithdrawn`.

**Cost.** One hash for each attempt.
