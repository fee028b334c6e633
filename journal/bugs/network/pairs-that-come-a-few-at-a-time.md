# Pairs that came into view a few at a time used up the central solve

**How it showed.** With 200 plants on one backup line, the central solve ran out of iterations. So it did on Westmark, where each of 120 plants had a pair that showed only once the cheaper ones were held back. If that region also made each iteration dearer, the solve used all its time. The interval was then refused, or the region with the most unusual figure was left out.

**Found by.** The review of 582b9f50.

**Cause.** A screening took in two pairs for a line, and only if they were nearly full. Each pass cost some ten iterations, and the solve stops at 400 or when its time is up.

**Fix.** A line that has over 32 pairs takes in more at once. And at every eighth pass that finds a pair over on a region's lines, the next takes in the worst pairs of all its lines, both ways, however empty they are. The 120 plants are then dispatched.

A region can still hide the pair that will bind behind others, and we know no bound on the passes. So at half time the replicas try the solve without each of the two regions that answer for the most passes, if those are twelve or more. A region is left out only if that try is quick. Nobody is blamed any longer without such an experiment, or the older rules for floods and tangles.

We first suspected the region whose lines kept coming over. That left out one whose only line was filled by each of another's outages in turn. A region now answers only for its own outages, and for each line's first pair. Our first look ahead also had an honest region left out as a flood: another's cascade brought one of its lines over, and the pairs that were then taken in on all the rest counted against it. Pairs that are only foreseen no longer count.

An experiment is still no proof: whoever could bring an honest region's lines over at twelve passes, in spite of the look ahead, could have it left out. That [has since been done](cascade-blamed-on-the-neighbour.md).

**Test.** `TestALineWithHundredsOfPricedPairsCannotStopThePool` in `internal/lab/sim`. In `internal/power/coordinator`, `TestPairsThatComeIntoViewOneByOneCannotFailTheCentralSolve` and `TestACascadeOfPairsWithHugeOffersCannotUseUpTheTime` demand a dispatch, and `TestACascadeThatCannotBeForeseenLeavesOutItsRegionInTime` the experiment. `TestARegionIsNotLeftOutForPairsThatAnothersOutagesBring`, `TestARegionIsNotTakenForAFloodBecauseTheSolveLookedAheadOnItsLines` and `TestARegionWhoseEveryLineIsFullIsNotLeftOutOfTheCentralSolve` guard the honest.

**Cost.** Nothing changes for a solve of under eight passes, and honest Westmark needs one. Two tries that show nothing take a third of the time that the solve began with.
