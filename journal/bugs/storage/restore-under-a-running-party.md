# `restore` ran under a live party

**How it showed.** An operator moved `data` aside and did not stop the agent, which then damaged the restored folder.

**Found by.** A test of the backups, at 55123b86.

**Cause.** The only lock was on the folder that had been moved.

**Fix.** A party also locks the empty folder `lock`. `restore` and `upgrade` take both locks.

**Test.** `TestRestoreTakesANewDiskButNotARunningPartys`.

**Cost.** One more folder.
