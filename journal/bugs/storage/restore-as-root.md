# `restore` as root left a folder that the service could not open

**How it showed.** It succeeded, and the replica then failed with "permission denied".

**Found by.** A test of the backups, at 55123b86.

**Cause.** Only `upgrade` checked who ran it.

**Fix.** Both refuse anyone but the folder's owner. Changing the files' owner afterwards would have root act on paths that the service controls.

**Test.** `TestRestoreTakesANewDiskButNotARunningPartys`.

**Cost.** A script that restored as root, and then changed the owner, must run as the owner.
