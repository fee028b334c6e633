# A tuner that stays away can have every interval refused (open)

**How it showed.** A region left a stand-in with a loop that magnifies 10⁷ MW 40,000 times after an outage. No dispatch has the digits for that overload, and a held region cannot be left out.
While the tuner is present, the region that is left out may be a neighbour on the loop.

**Found by.** The tests of unguarded and flooded regions, under format 4.

**Cause.** [No limit is let go of](../../decisions/no-limit-let-go.md). Format 3 saved such an interval with a dispatch that was not secure.

**Cure.** [The bound on compensation](../../decisions/compensation-bound.md) keeps such a loop out. Where the members have allowed more, they remove the region by amendment. Wider prices were [tried](../../decisions/long-prices.md#what-no-design-can-have), and other checks then failed.

**Test.** `TestATunerThatStaysAwayCannotHaveTheIntervalRefused`, which is expected to fail.
So is `TestAStandInThatIsTakenHasNoOverloadThatIsTooLargeToPrice`, in which a factor of 10,000 and 10⁸ MW are enough.

**A case that was once priced.** Since large factors are worked out from the whole grid, a tuner with 600 overloaded lines in a row is left out. Before, all its pairs were priced.
[A second reading](../../reviews/changed-tests-cuts-and-doubts.md) found that, and no fix was tried. `TestARowThatACapacitorOverloadsIsPricedBesideAHeldRegion` shows it.
