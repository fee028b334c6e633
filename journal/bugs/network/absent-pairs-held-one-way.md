# An absent region's priced pair held in one direction only

**How it showed.** With a region absent, the flow through it turned round, and a dispatch saved 200 MW on an emergency rating of 50 with no violation listed. The same happened when a neighbour's tie tripped and left the line radial. An outside judge failed 3 of 412 partial dispatches in which ties tripped, by up to 124 MW. The simulator's referee saw neither case.

**Found by.** The review of 582b9f50.

**Cause.** A region lists its own pairs by direction, and only those that are nearly full. Its stand-in kept just those. The replicas leave a radial line to its own region, which was not there. The referee excused every pair with a branch in an absent region, unless it had a price in that very dispatch.

**Fix.** Each pair of a stand-in holds both ways, and each line that it keeps has the pair that counts once the line is radial. A round has room for those. The referee and the optimiser's test pool now hold every dispatch to the pairs that had a price in the last dispatch that covered each absent region.

**Test.** `TestAnAbsentRegionsPricedPairHoldsBothWays` and `TestAnAbsentRegionsPricedLineKeepsItsRatingOnceItIsRadial` in `internal/lab/sim`. With the fix taken out, the referee fails both by itself. `TestARoundHasRoomForAllThePairsOfAnAbsentRegion` in `internal/protocol/bounds`.

**Cost.** An absent region brings up to twice the pairs, and the bound on a round rises from 48 to 66 for each branch. It is a rule of format 2.
