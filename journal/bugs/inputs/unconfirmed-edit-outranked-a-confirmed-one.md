# An unconfirmed edit undid a confirmed one

**How it showed.** After a move back, a unit that was derated to 50 MW at the standby made 118. A stop that had been called off in `offers.csv` came back likewise.

**Found by.** A test of takeovers and restored folders.

**Cause.** The higher generation won, though it came from a clock and had never reached the vault. A file that was written with the same bytes got no new one.

**Fix.** A folder's own generations count only by equality, and every write makes one. See [the decision](../../decisions/lineage.md).

**Test.** `TestAnEditThatNeverReachedTheVaultDoesNotOutrankAConfirmedOne` and `TestAFileThatNeverReachedTheVaultDoesNotOutrankAnotherFolders`.

**Cost.** Two small writes of `lineage.json` for each setup.
