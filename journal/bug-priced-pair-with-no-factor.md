# A priced pair with a factor of zero lapsed when its outage's region was absent

**How it showed.** A feeder had a price for the loss of another region's line, which left it alone and was the pool's only contingency. With that region absent, the feeder carried 50 MW on an emergency rating of 40, and nothing was listed.

**Cause.** Beside a series capacitor, that loss would have thrown over 100,000 MW onto a tie, so it counted only for the pairs that the stand-in named. A region is never told of a pair in which its outage has no part. The pool was left with no outage at all.

**Fix.** Such a loss now stays on the list of outages, and counts for every branch that no outage moves. Still open for a branch in a loop that this one outage happens to leave alone. Counting every pair whose factor is zero would mend that, but a leader and an agent might differ on what rounds to zero, so we have not built it.

**Test.** `TestAPricedPairOnARadialLineOutlastsTheStandInsVastOutage` in `internal/power/coordinator`. `TestAPricedPairOnALoopThatAVastOutageLeavesAloneOutlastsItsRegion` is expected to fail.

**Cost.** Those outages are now shown in briefs. It is a rule of format 2.
