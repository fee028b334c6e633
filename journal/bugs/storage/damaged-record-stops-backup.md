# One damaged record at a replica kept all that followed out of its backup

**How it showed.** No later record and no vault was copied until the replica's scrub had come by.

**Found by.** A test of the backups, at 55123b86.

**Cause.** A backup's ledger could have no hole, and the first error ended the command.

**Fix.** The backup takes the intervals as damaged, goes on, and fails at the end. A later one mends them.

**Test.** `TestDamageAtAPartyCostsItsBackupOnlyWhatIsDamagedAndIsReported`.

**Cost.** None.
