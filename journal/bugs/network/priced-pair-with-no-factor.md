# A priced pair with a factor of zero lapsed when its outage's region was absent

**How it showed.** A feeder had a price for the loss of another region's line, which left it alone and was the pool's only contingency. With that region absent, the feeder carried 50 MW on an emergency rating of 40, and nothing was listed.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** Beside a series capacitor, that loss would have thrown over 100,000 MW onto a tie, so it counted only for the pairs that the stand-in named. A region is never told of a pair in which its outage has no part. The pool was left with no outage at all.

**Fix.** Such a loss now stays on the list of outages, and counts for every branch on which its factor is 10⁻⁷ or less: a radial one, one in a loop that it leaves alone, or one of its own region.
A leader and an agent might round a factor differently. So an agent demands such a pair only if it finds a factor a thousand times smaller, and takes a priced one by the factor that it states, once that proves true.

That did not keep a pair that had no factor when it was priced, and gained one by a neighbour's switching while the region was away. Its feeder carried 50 MW on a rating of 20. Only its name can keep such a pair.
So a round that may be the last now names those pairs in the slice of the outage's region, apart from its boundary values, which stay as they were. The stand-in must repeat that list exactly, and they then hold like any other that had a price.
A witness works the list out from the round's own prices, and countersigns no other. So neither a leader nor the region can add a line, or drop one.
We closed such a loop in 560 ways, with seven feeders, ties from 1 to 75,000 MW/rad, and both kinds of solve. The pair had lapsed in 252, and now does in none. No solve failed.

Three cures lost on argument. To count the outage wherever it throws little would let a liar's stand-in overload every distant line. To name a tie as the outage of such a pair helps only where some tie is a contingency.
To keep whatever pairs the *previous* dispatch priced would still lose one that has no price for a single interval.

Still open if every replica lies, and leaves the names out. No agent can tell: the feeder's region does not know whose line the outage is, and sees no other's stand-in.
A seal could insist only if the pair had a part in both regions, which would change the boundary values of every dispatch with a priced feeder. That has not been built. A wrong list is no proof either, since rounds that are already signed have none.

**Test.** In `internal/power/coordinator`, `TestAPricedPairOnARadialLineOutlastsTheStandInsVastOutage`, `TestAPricedPairOnALoopThatAVastOutageLeavesAloneOutlastsItsRegion` and `TestAPricedPairOnTheAbsentRegionsOwnFeederOutlastsItsVastOutage`.
For the names, `TestAPricedPairThatGainsAFactorWhileItsVastOutagesRegionIsAbsentIsKept` and those in `left_alone_test.go`, of which `TestReplicasThatAllLieCannotKeepARegionFromLearningOfAPricedPair` is expected to fail.

**Cost.** Those outages are now shown in briefs. Each priced feeder adds a few bytes to one region's last slices and to its stand-in. A stand-in that an earlier program left has no such names until its region is next dispatched. It is a rule of format 2.
