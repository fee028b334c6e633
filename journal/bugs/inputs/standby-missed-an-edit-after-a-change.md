# A standby left an edit out of a waiting file, if another had come into force

**How it showed.** One change of equipment was scheduled, a second was enrolled, and a standby was made. A unit was then derated to 40 MW in the live folder. The standby took over after the first change, and from the second the unit got 119 MW.

**Found by.** A test of the files, on real processes.

**Cause.** The vault has no file that awaits its amendment, so a standby makes the missed edit in its own. It found that edit by comparing the vault's file with its `region.json`, and gave up if their equipment differed.

**Fix.** It compares with whichever of its own versions has the equipment of the vault's.
That version is first given the names of the vault's enrolment. Without that, a test of this fix saw a scheduled rename taken for an edit, and undone in the waiting file.

**Test.** `TestAStandbyMakesAMissedEditInAWaitingFileThoughAnotherHasComeIntoForce`, `TestAStandbyTakesNoScheduledRenameForAnEdit`.

**Cost.** None.
