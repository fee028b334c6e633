# An edit that was undone came back with an amendment

**How it showed.** An agent was killed as it started on a derating, and the old file was put back. From the next change of equipment the unit was derated.
And a standby that had missed the undoing of a derating took the same figure out of an enrolled file, so a unit of 40 MW made 118.

**Found by.** A test of the fixes, on real processes.

**Cause.** The [edit was carried](edit-was-replaced-in-silence.md) into `regions/` before the vault had it. The standby did not ask the vault which figures were the enrolled file's own.

**Fix.** `regions/origins` says what each such file was made from, and whether its edit has reached the vault. A start goes back on one whose edit has not. The standby asks.
To write the file after the vault would lose the edit at a kill between the two, since the vault has no file that awaits its amendment.

**Test.** `TestAnEditThatNeverReachedTheVaultAndWasUndoneIsNotInAWaitingFile` and `TestAnOldCopyThatMissedAnEditLeavesAWaitingFileItsOwnFigure`.

**Cost.** Two small writes for each edit that is carried.
