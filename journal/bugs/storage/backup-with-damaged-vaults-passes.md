# A backup with damaged vaults passed its test

**How it showed.** With a flipped bit, or with no vault file at all, `audit` and `restore` both succeeded. An agent's backup could not be tested.

**Found by.** A test of the backups, at 55123b86.

**Cause.** The audit read no vault, and a copy skipped what it could not read. Nothing said what a backup should hold.

**Fix.** A backup has [a manifest](../../decisions/backup-manifest.md), to which `audit`, `restore` and the next `backup` hold it. `backup` also fails if an entry is damaged at the party and missing from the backup.

**Test.** `TestDamageToAnyFileOfABackupIsFoundAndMended`. Also `TestDamageAtAPartyCostsItsBackupOnlyWhatIsDamagedAndIsReported` and `TestASurveyTellsADamagedLogFromATornOne`.

**Cost.** A backup reads each side's vaults twice, and an audit of a folder reads them once. The manifest takes about 50 bytes for 256 entries.
