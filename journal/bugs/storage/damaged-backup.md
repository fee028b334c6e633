# One flipped bit in a backup went unseen, and cost every later record

**How it showed.** A later `backup` reported success over a damaged earlier part. `restore` then stopped at that record, and brought back none after it. A backup whose state was damaged passed the audit, and could not be restored.

**Found by.** The review of 582b9f50.

**Cause.** `backup` read only the newest part of the earlier one, `restore` copied record by record until the first error, and the audit ignored damage to the state.

**Fix.** `backup` reads the whole of the earlier backup, replaces each damaged record from the ledger, and fails if it cannot. `restore` copies the files as they are and names any damage, which the replica has repaired as usual. The audit reports a damaged state.

**Test.** `TestALaterBackupMendsAnEarlierPartOrFails`, `TestOneFlippedBitInABackupCostsOnlyItsOwnRecord` and `TestBackupThatPassesTheAuditCanBeRestored`.

**Cost.** Each backup now reads the whole earlier one, so its time grows with the history.
