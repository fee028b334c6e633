# A tuner that stays away can have every interval refused (open)

**How it showed.** A region left a stand-in with a loop that magnifies 10⁷ MW 40,000 times after an outage. No dispatch has the digits for that overload, and a held region cannot be left out.
While the tuner is present, the region that is left out may be a neighbour on the loop.

**Found by.** The tests of unguarded and flooded regions, under format 4.

**Cause.** [No limit is let go of](../../decisions/no-limit-let-go.md). Format 3 saved such an interval with a dispatch that was not secure.

**Cure.** [The bound on compensation](../../decisions/compensation-bound.md) keeps such a loop out. Where the members have allowed more, they remove the region by amendment. Wider prices were [tried](../../decisions/long-prices.md#what-no-design-can-have), and other checks then failed.

**Test.** `TestATunerThatStaysAwayCannotHaveTheIntervalRefused`, which is expected to fail.
So is `TestAStandInThatIsTakenHasNoOverloadThatIsTooLargeToPrice`, in which a factor of 10,000 and 10⁸ MW are enough.

## A tuner was left out where its pairs could be priced

**How it showed.** Since [large factors are worked out from the whole grid](figures-beside-a-large-factor.md), a tuner with 600 overloaded lines in a row was left out. So was one with 200, at a factor of 233.

**Found by.** [A second reading](../../reviews/changed-tests-cuts-and-doubts.md) of the changed tests.

**Cause.** Agents have only the equivalents, and allowed those to be off by 2 × 10⁻¹⁵. But each bus that an equivalent leaves out adds a rounding.
We measured up to 6 × 10⁻¹⁵ for rows of up to 2,000 lines, and 3.4 × 10⁻¹⁵ for meshes of up to 6,400 buses.

**Fix.** They allow 2 × 10⁻¹⁴. Of 30 rows, 11 had their region left out, and now none has. We kept the whole grid's factors, since wrong prices are worse than a region that is left out.

**Cost.** Replicas that all lie can misstate such a pair's flow by ten times as much: 0.06 MW of 10⁸ MW in that case. Where an outage moves a line by under 10 GW, and its gain is near its factor, the usual tolerance is the larger.

**Test.** `TestARowThatACapacitorOverloadsIsPricedBesideAHeldRegion`, `TestAnEquivalentOfManyLinesLeavesNoRegionOutBesideALargeFactor`.

**What is left.** Of 12 rows of 5,000 equal lines, 6 round by more still. To allow for the longest row there can be would give liars as much room in every pool. `TestAnEquivalentOfThousandsOfEqualLinesInARowLeavesNoRegionOut` is expected to fail.
