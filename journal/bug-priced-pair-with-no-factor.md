# A priced pair with a factor of zero lapsed when its outage's region was absent

**How it showed.** A feeder had a price for the loss of another region's line, which left it alone and was the pool's only contingency. With that region absent, the feeder carried 50 MW on an emergency rating of 40, and nothing was listed.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** Beside a series capacitor, that loss would have thrown over 100,000 MW onto a tie, so it counted only for the pairs that the stand-in named. A region is never told of a pair in which its outage has no part. The pool was left with no outage at all.

**Fix.** Such a loss now stays on the list of outages, and counts for every branch on which its factor is 10⁻⁷ or less: a radial one, one in a loop that it leaves alone, or one of its own region.
A leader and an agent might round a factor differently. So an agent demands such a pair only if it finds a factor a thousand times smaller, and takes a priced one by the factor that it states, once that proves true.

Still open for a pair that had no factor when it was priced, and gains one by a neighbour's switching while the region is away. Only its name could keep it then. To tell a region of the pairs in which its outage has no part
would change the boundary values of every dispatch with a priced feeder, so we have not built that. To count the outage wherever it throws little would let a liar's stand-in overload every distant line.
Two more cures lost on argument. To name a tie as the outage of such a pair helps only where some tie is a contingency. To keep whatever pairs the *previous* dispatch priced would still lose one that has no price for a single interval.
What would serve is a list of those names in the region's slice, apart from its boundary values. Only witnesses could insist on it, since rounds that are already signed lack it. That has not been built.

**Test.** In `internal/power/coordinator`, `TestAPricedPairOnARadialLineOutlastsTheStandInsVastOutage`, `TestAPricedPairOnALoopThatAVastOutageLeavesAloneOutlastsItsRegion` and `TestAPricedPairOnTheAbsentRegionsOwnFeederOutlastsItsVastOutage`.
`TestAPricedPairThatGainsAFactorWhileItsVastOutagesRegionIsAbsentIsKept` is expected to fail.

**Cost.** Those outages are now shown in briefs. It is a rule of format 2.
