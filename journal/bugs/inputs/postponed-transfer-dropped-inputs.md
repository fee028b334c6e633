# A postponed transfer dropped the inputs that were sent for it

**How it showed.** A transfer was undone and scheduled again for later. The new owner's rating and curve were deleted as it came. A branch rated 10 MW carried 52.

**Found by.** A test of amendments and upgrades, on real processes.

**Cause.** Every input up to the last bid was taken for one from an earlier ownership.

**Fix.** [Each input has a claim](../../decisions/claims.md). One for equipment that has yet to come waits for it, however long.

**Test.** `TestInputsForATransferThatIsPostponedHoldWhenItComes`.

**Cost.** Inputs for equipment that never comes stay in the vault.
