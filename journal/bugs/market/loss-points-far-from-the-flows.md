# With loss points on breakers, an honest region could be left out

**How it showed.** In 12 of 400 harsh but valid pools with losses, the interval failed. They had points of up to ±1,000 MW, breakers, open lines, and scaled loads and offers.

**Found by.** [A review of the last cures](../../reviews/attack-last-cures.md). `408bb2c3` has it too.

**Cause.** The far points were not at fault. A breaker with a resistance and a point gives its region's tangent terms of 10¹⁶ at its two ends. Those cancel but for some thousands that
the other lines add, which a float64 of that size cannot hold. One such breaker does no harm, since angles are measured from the largest term's bus. With two, the stated losses missed the true ones by 0.001 MW, and the exact checks failed.

**Fix.** In format 4 a tangent with a stiff term has fine parts, and is summed to 32 digits. Of 400 pools that are drawn as the test's is, 8 failed before, and none after.

**Test.** `TestLossPointsFarFromTheFlowsLeaveNoHonestRegionOut` and `TestOnlyFormat4HasFinePartsOfABreakersLosses`.

**Cost.** Up to nine bytes for each boundary bus of such a region, wherever its ratings are sent.
