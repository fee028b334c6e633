# Two ways for a file to pass the bounds

**How it showed.** A past row for a bus that the region was to take over had 30,000 MW, under a `max_load_mw` of 1,000. It was bid from the amendment on.
A load that 55123b86 had turned away as a jump got in after the upgrade, when another file was written.

**Found by.** A test of the files, on real processes.

**Cause.** Only the next interval was checked, and those in which the files change something. The past row began to count in neither.
The old program's verdict was repeated, but that program noted no refused jumps, so time then allowed the jump.

**Fix.** The rows for whatever an amendment brings are checked for its first interval. A start that repeats a verdict, and finds no refused jumps, works them out as of the verdict's interval.

**Test.** `TestAPastRowForEquipmentThatIsToComeIsHeldToTheBounds` and `TestALoadThatFormat3sProgramTurnedAwayStaysOut`.

**Cost.** None.
