# A drill replaced a real pool's file

**How it showed.** A clerk solved a case into a folder, assembled the pool there, and then drilled into it.

**Found by.** A test of the commands.

**Cause.** Any folder with a `report.json` passed for a run's own.

**Fix.** The report has the checksum of the `pool.json` that its run wrote, and no other is replaced.

**Test.** `TestOnlyARunsOwnPoolFileIsReplaced`.

**Cost.** A folder that an older program drilled into is refused until its `pool.json` is removed.
