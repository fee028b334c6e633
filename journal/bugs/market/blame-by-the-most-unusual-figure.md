# A failed solve is blamed on the most unusual region (open)

**How it showed.** One agent forced vast flows over its own HVDC links. In 3 of 2,400 markets another region was left out, for its load.

**Found by.** [A review of links](../../reviews/review-links.md).

**Cause.** The suspect is [the region with the most unusual figure](../../decisions/bounded-solving.md), whoever broke the solve.

**Cure.** None has been tried.

**Test.** `TestASolveThatVastLinksBreakIsNotBlamedOnAnotherRegionsLoad`, which is expected to fail.

**Suspected too.** [A review](../../reviews/review-held.md) held that a second liar is probably not found while the first is absent and absurd. In both our tries it was found, as the most unusual region,
and `TestASecondLiarThatBreaksTheSolveIsFoundWhileTheFirstIsAbsentAndAbsurd` passes. A liar with ordinary figures has not been tried.
Nor does any test show the unbounded time of a very large stand-in that is just short of absurd, or of [a pool that 16 outages overload](../../decisions/long-prices.md#what-a-liar-might-try).
