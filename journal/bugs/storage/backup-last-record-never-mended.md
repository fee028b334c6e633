# Damage to a backup's newest record stopped every later backup

**How it showed.** Each said to use an empty folder.

**Found by.** A test of the backups, at 55123b86.

**Cause.** The guard against mixing two ledgers needed that record, and ran before the mending.

**Fix.** It compares the newest record that is whole in both.

**Test.** `TestDamageToAnyFileOfABackupIsFoundAndMended`.

**Cost.** None.
