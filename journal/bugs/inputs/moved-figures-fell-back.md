# Reserve figures fall back to their product's old number

**How it showed.** A region owed 80 MW of spinning reserve, and regulation was put first. Later the operator listed its inputs and sent them again, or began a new vault. It then owed 80 MW of regulation.

**Found by.** A test of the fixes, on real processes.

**Cause.** [A move](dropped-product-stopped-the-pool.md) is only a claim in the vault. The listing did not apply it, and the files do not show it.

**Fix.** No figure moves any more. One of unknown age, under a number that has changed its meaning, is [doubted](../../decisions/doubts.md). The folder keeps the claims with the digests of their files, which spares a new vault that doubt.

**Test.** `TestAFileWhoseClaimsAreLostIsNotReadUnderTodaysNumbers`, `TestANewVaultKeepsAFilesFiguresWithTheirProduct` and `TestANewVaultDoesNotGuessWhatTheRegionsOwnFiguresAreFor`.
