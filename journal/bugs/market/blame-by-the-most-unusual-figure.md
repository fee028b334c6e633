# A failed solve was blamed on the most unusual region

**How it showed.** One agent forced vast flows over its own HVDC links. In 3 of 2,400 markets another region was left out, for its load.

**Found by.** [A review of links](../../reviews/review-links.md).

**Cause.** The replicas hold suspects until the solve succeeds, and began with [the most unusual](../../decisions/bounded-solving.md).
In all three markets the liar's own check had missed by a last digit, about 10⁻⁹ MW. Holding almost any region changes that digit, so the first that was tried took the blame.

**Fix.** A region whose own check failed, and which has an unusual figure, is tried first. A failure lists every region whose check failed, and not just the lowest-numbered.

We looked for an experiment that needs no such order, and found none:

| experiment | result |
| --- | --- |
| Hold each region by itself | In the three markets, 11 of the 14 regions cured the failure. |
| Hold all but one, and see whether it still fails | It failed with none of the 14, the liars included. |
| Count a near miss as a failure | With another region held, the named one missed half its exact tolerance in 49 of 68 solves, and a quarter in 57. Honest regions missed those in 0 and 23 of 1,200. |
| Try first any region whose check failed | In 17,500 draws of hostile figures, 60 failures named a region, and in 4 the first was an honest neighbour. A liar that fails only its neighbour's check could have any ordinary region left out. |

**Still open.** If the figures that break the solve are an absent region's, or are ordinary, an honest region can still be left out because holding it happens to help. That was 1 of those draws, in which the absent region's own audit finds a price on a pair that is not real or not reached. Its interval would otherwise have been refused.

**Test.** `TestASolveThatVastLinksBreakIsNotBlamedOnAnotherRegionsLoad`. `TestASolveThatAnAbsentRegionBreaksIsNotBlamedOnOneThatIsPresent` is expected to fail.

**Cost.** An honest region with an unusual figure, whose check a liar's figures fail, is tried before a liar whose own checks pass.

**Suspected too.** [A review](../../reviews/review-held.md) held that a second liar is probably not found while the first is absent and absurd. In both our tries it was found, as the most unusual region,
and `TestASecondLiarThatBreaksTheSolveIsFoundWhileTheFirstIsAbsentAndAbsurd` passes. The review's reason was that only suspects are unguarded in the search, and format 4 unguards nobody.
There `TestASecondLiarIsFoundWhileTheFirstIsAbsentAndNoPairIsConceded` finds the second liar beside an absent loop of 10³, 10⁵ or 10⁶ MW. At 3 × 10⁶ and 10⁷ the solve fails with or without the second, which is [the tuner's bug](../network/tuner-stops-the-pool.md).
A liar with ordinary figures has not been tried. A held region of 6,290 lines that are all but full took 5.4 s of the meter as loads swung, and 5.0 s as ties opened, and both intervals were saved.
With 2,786 such lines one solve takes 1.86 s of the meter, where the time limits allow 1.5. An honest stand-in of 2,389 lines takes 0.01 s, and 1.62 once they are all but full.
`TestAStandInWhoseLinesAreAllButFullProlongsNoSolve` shows that, and is expected to fail. [Two changes](../../reviews/review-held.md) cut such an interval from 60 s to 16, and none has been tried since.
No test shows the time of [a pool that 16 outages overload](../../decisions/long-prices.md#what-a-liar-might-try).
