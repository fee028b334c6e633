# A folder that 55123b86 restored from a new backup failed every audit

**How it showed.** `audit` said that its state was damaged. Nothing was.

**Found by.** A test of the backups.

**Cause.** That release takes only the owner out of a backup's manifest, and the rest passed for one that had lost its spare copy.

**Fix.** A store with no owner has no manifest.

**Test.** `TestAFolderThatFormat3RestoredFromANewBackupIsNotCalledDamaged`.

**Cost.** None.
