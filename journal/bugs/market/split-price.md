# A leader could split one price among more pairs than a region may list

**How it showed.** A radial tie was at its emergency rating. The leader shared its shadow price among 1,100 real pairs. The region could list only 1,072, so its answer was thrown away and it was left out.

**Found by.** The review of 582b9f50.

**Cause.** Every outage that leaves a branch alone makes the same limit with it, and each was a row of its own in the market.

**Fix.** Equal limits make one row (`pairSums`), as they already did in a central solve.

**Test.** `TestLeaderCannotHaveAnHonestRegionLeftOutBySplittingAPrice`.

**Cost.** It changes a rule that witnesses check, in format 2.
