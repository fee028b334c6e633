# `restore` refused a new disk

**How it showed.** Its `lost+found` made `data` count as not empty.

**Found by.** A test of the backups, at 55123b86.

**Cause.** The check counted folders, which a party ignores.

**Fix.** It counts only files.

**Test.** `TestRestoreTakesANewDiskButNotARunningPartys`.

**Cost.** None.
