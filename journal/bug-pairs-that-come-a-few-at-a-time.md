# Pairs that came into view a few at a time used up the central solve

**How it showed.** With 200 plants on one backup line, the central solve ran out of iterations. So it did on Westmark, where each of 120 plants had a pair that showed only once the cheaper ones were held back. No figure was unusual, so nobody was left out and the interval was refused.

**Cause.** A screening took in two pairs for a line, and the solve stops at 400 iterations or when its time is up.

**Fix.** Still open. A line that has over 32 pairs now takes in more at once, which cures the first case, and [blame by experiment](bug-failed-solve-blamed-on-the-oddest.md) leaves out the region of the second. But if that region also makes each iteration dearer, the solve uses all its time, and none is left for an experiment. We know no bound on the screenings. We first began at 8 pairs, and a region whose every line was full then brought so many that it was left out as a flood. Not tried: to search for the region after such a refusal, in the time between intervals.

**Test.** `TestALineWithHundredsOfPricedPairsCannotStopThePool` in `internal/lab/sim`. In `internal/power/coordinator`, `TestPairsThatComeIntoViewOneByOneCannotFailTheCentralSolve`, and `TestARegionWhoseEveryLineIsFullIsNotLeftOutOfTheCentralSolve`, which takes 8.2 s of work and fails at 15.3 s with the threshold at 8. `TestACascadeOfPairsWithHugeOffersCannotUseUpTheTime` is expected to fail.

**Cost.** None was measured for pools whose lines have under 32 pairs, since nothing changes for them.
