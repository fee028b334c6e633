# A failed central solve was blamed on an honest region, or on nobody

**How it showed.** One region's ordinary figures failed the solve, and another was left out for having opened a line beside its capacitor. Where no figure was unusual, the interval was refused. Of 12,000 draws of hostile figures, 115 cost the others their dispatch.

**Found by.** The review of 582b9f50.

**Cause.** The region with the most unusual figure was left out, whether or not it had a part in the failure.

**Fix.** The replicas hold the suspects, most unusual first, until the solve gives an answer. They then halve back to a region with which it fails and without which it does not. None of those draws then cost a dispatch. The first version had two faults. Where hard limits could barely be met, it left out whichever honest region made room, so only an unusual one is now suspected of that. It also took a proof of infeasibility for a failure, and went on to hold an honest region. An experiment is still no proof: figures that break only another region's check have that victim left out. If the time runs out, nobody is blamed, so a [long cascade of pairs](../network/pairs-that-come-a-few-at-a-time.md) has its experiment at half time.

**Test.** `TestARegionThatSwitchesBesideItsCapacitorIsNotBlamedForAnothersFigures` in `internal/lab/sim`. In `internal/power/coordinator`, `TestNoDrawOfOrdinaryFiguresCostsTheOtherRegionsTheirDispatch`, `TestARegionIsNotLeftOutBecauseHardLimitsCanBarelyBeMet` and `TestAnHonestRegionIsNotBlamedBecauseThePoolIsInfeasibleWithoutTheSuspect`.

**Cost.** Each try is a central solve, and together they get half the time that is left.
