# The loss of an absent region's line stopped counting, though it had a price

**How it showed.** A line beside a series capacitor had a factor of 100 round a ring, and a priced pair. Once its region was absent, a dispatch left 9,863 MW on an emergency rating of 400 after that loss, and listed nothing.

**Found by.** The review of 582b9f50.

**Cause.** The loss of an absent region's line does not count if it would throw over 100,000 MW onto a branch, with 1,000 MW crossing the region. That rule cannot just go: without it an outage of 10⁸ MW took 19 s of work on Westmark, and priced 9,303 pairs.

**Fix.** A stand-in names the pairs that had a price for the loss of one of its lines, and the replicas check that list against the region's result. Such an outage counts for those pairs and no others, and a brief tells each agent which. Our first version had no bound at all. A liar could then have a pair priced at a tiny factor and wait for a switching, and an overload of 10¹⁰ MW failed every solve. So the exemption ends at 10⁷ MW, which is 10,000 MW at the largest factor that is ever checked. A pair whose factor was exactly 0 is not named, since its outage's region is never told of it: [that has its own page](priced-pair-with-no-factor.md).

**Test.** `TestTheLossOfAnAbsentRegionsLineStillCountsIfItHadAPrice` in `internal/lab/sim`. In `internal/power/coordinator`, `TestAPricedPairOutlastsItsOutagesRegionWhateverItsFactor`, `TestAVastOutageInAStandInCountsOnlyWhereItHadAPrice`, `TestAPricedPairOfAnAbsentRegionCannotGrowTooLargeToList` and `TestAStandInMustNameExactlyThePairsThatItsOutagesPriced`.

**Cost.** A few bytes in a stand-in for each such pair, and one for each outage in a brief. It is part of format 2. A stand-in of format 1 names no pair, so the old rule holds until its region returns.
