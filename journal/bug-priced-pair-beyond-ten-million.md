# A priced pair lapses if its absent region's outage magnifies over ten thousand times

**How it showed.** We tuned a capacitor in 8,000 small grids, and had one region fall silent. In about ten, a pair that had a price was no longer kept, and its branch would have carried up to 42,000 MW on a rating of 105. Like all of an absent region's, the outage was published as unchecked.

**Found by.** A sweep of small grids with a tuned capacitor, under the independent check.

**Cause.** A priced pair of an absent region counts only while its outage would throw at most 10⁷ MW, with 1,000 MW crossing that region. An outage that is guarded against but unchecked can pass that.

**Fix.** Still open. With a bound of 10⁹ MW all those pairs were kept, and no more solves failed. But the bound is there for a liar's stand-in. If such a pair is ever overloaded, its cap of $2,000 is magnified up to a million times in the bus prices,
which no dispatch can publish, and an absent region cannot be left out. We did not build that attack, but would not risk a pool that stops for the sake of these grids.

**Test.** `TestAPricedPairOutlastsItsRegionThoughItsOutageMagnifiesTensOfThousandsOfTimes` in `internal/power/coordinator` is expected to fail.

**Cost.** None yet.
