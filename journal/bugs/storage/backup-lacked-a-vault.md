# A backup passed though its party had lost a file of a vault

**How it showed.** `backup`, `audit` and `restore` exited 0. The backup was the last copy, and a confirmed outage was gone. A backup of 55123b86 that had lost such a file passed the audit too.

**Found by.** A test of the backups.

**Cause.** An entry counted as damaged only if it had left a trace.

**Fix.** A backup must hold each region's entries in force, from the one that its note names.

**Test.** `TestAFirstBackupNoticesThatItsPartyHasLostAFileOfAVault`.

**Cost.** A backup [must wait](backup-came-before-an-entry.md) if its replica is still fetching an entry of which it has the note.
