# A priced pair lapses if its absent region's outage magnifies over a hundred thousand times

**How it showed.** We tuned a capacitor in 8,000 small grids, and had one region fall silent. In about ten, a pair that had a price was no longer kept, and its branch would have carried up to 42,000 MW on a rating of 105. Like all of an absent region's, the outage was published as unchecked.

**Found by.** A sweep of small grids with a tuned capacitor, under the independent check.

**Cause.** A priced pair of an absent region counted only while its outage would throw at most 10⁷ MW, with 1,000 MW crossing that region. An outage that is guarded against but unchecked can pass that.

**Fix.** Still open beyond 10⁸ MW, which is the bound now. A pair can then magnify its shadow price 100,000 times, and at the usual cap of $2,000 that is still a bus price that a dispatch has digits for.

We played 977 tuned grids in which a region with a priced and unchecked outage falls silent, each in three ways: with the others' loads a little higher, with them tripled, and with all their generators lost.
With the old bound a priced pair lapsed in 216 of those 2,931 intervals, and with the new one in none.

We also tried a bound that is never reached, on 358 grids that were tuned thirty times closer. It kept all the 20 pairs that 10⁸ MW lets lapse by over 30 MW. But the solve failed in 9 of the 1,074 intervals, where it had in 6, and each time an honest region
would have been left out for the absent one's sake. A liar could aim for that and then stay away, or leave a flow whose overload has more digits than a dispatch can list. So some bound must stay, for as long as a pair's shadow price
must equal its cap when it is overloaded. A cap that falls as the factor rises would need none, but is another market.

**Test.** In `internal/power/coordinator`, `TestAPricedPairOutlastsItsRegionThoughItsOutageMagnifiesTensOfThousandsOfTimes` now passes, and `TestAPricedPairOutlastsItsRegionThoughItsOutageMagnifiesHundredsOfThousandsOfTimes` is expected to fail.

**Cost.** The solve failed in 7 of the 2,931 intervals, where it had in 6. A liar's stand-in needs a tenth as many priced pairs to raise a price beyond what can be published, if its neighbours cannot keep the flows through it as they were. It is a rule of format 2.
