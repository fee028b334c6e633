# A replica that was behind its backup was told to give that up

**How it showed.** The message said that the ledgers differ, and to use an empty folder. The backup was the longer copy.

**Found by.** A test of the backups, at 55123b86.

**Cause.** A record that the replica lacked was taken for a difference.

**Fix.** Only records that both have are compared. The backup then keeps its own ledger and state, and takes any newer entries. Where ledgers do differ, the message says to keep both.

**Test.** `TestAReplicaThatIsBehindItsBackupTakesNothingFromIt`.

**Cost.** None.
