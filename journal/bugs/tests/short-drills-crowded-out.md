# Drills with a deadline of 4 s had their first interval refused

**How it showed.** It happened in 6 of 6 runs with four pools to a core, and in none with one.

**Found by.** The review of 582b9f50.

**Cause.** Three tests must save a cold interval within 3.2 s, and ran while all the package's other pools started.

**Fix.** They run by themselves, with the same limits. Other packages can still crowd them.

**Test.** `TestWithNoMajorityTheDeadlineIsReportedAndTheOutcomeLater`, `TestTwoLiarsOfThreeAreNamedAndThePoolGoesOnOnceTheyAreReadmitted` and
`TestTheDemoCatchesItsLiarOnTheWallClock`.

**Cost.** The package's tests take about 35 s longer.
