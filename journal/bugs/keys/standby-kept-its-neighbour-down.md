# A standby kept another agent of its process from starting

**How it showed.** The command exited 1, and the other region was absent.

**Found by.** A test of takeovers and restored folders.

**Cause.** One error stopped all.

**Fix.** The standby is left out, with an error in the log.

**Test.** `TestAStandbyDoesNotKeepTheOtherAgentsOfItsProcessDown`.

**Cost.** None.
