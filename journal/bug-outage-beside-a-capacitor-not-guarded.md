# An outage beside a series capacitor was not guarded against, though it could have been

**How it showed.** An outside judge failed one of 1,600 random workloads. The loss of a tie had a factor of 1,396 on a capacitor, and would have put a line 23,871 MW over its emergency rating. The dispatch counted that outage as unchecked.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** An outage with a factor above 1,000 was dropped, on the ground that no answer could be right to 0.01 MW. Up to about ten times that, most answers can.

**Fix.** Its pairs are now kept up to a factor of 10,000, and that workload passes. Above 1,000 the outage still counts as unchecked, since it may be held to worse than 0.01 MW. We tuned random workloads to such factors. Before, the judge failed 169 of 190 (factors up to 20,000). Now it fails 74 of 462 (up to 9,900). Of those, 71 are misses of under 0.4 MW, and two have another outage that is beyond the bound. In the two such misses that we traced, at lower factors, the judge had taken an island's few spare watts out at another bus than ours. The first version refused an interval in 3 of the 462, two of them because the factor magnified the last digits of a shadow price. So the exact checks of prices now allow up to ten times as much, in a region that shares in such a pair. The third [has its own page](bug-guarding-left-a-region-out.md).

Still open above 10,000, where the outage is published as unchecked. We tried bounds of 100,000 and a million on tuned grids. With all four penalty prices the first failed no solve, though two answers in three were out by over 0.01 MW or half a cent.
But where the flow on the lost branch cannot be brought to nothing, the pair is priced at its cap, and the factor carries that to bus prices of 10⁸ and more. Of 12,000 draws without prices for shortage and surplus, 23 more then had a region left out or the interval refused, and with
phase shifters 5 more. Any region on the loop could bring that about, so we kept the bound. At a million, solves failed even with every price set.

We also [tried leaving out](unguarded-outage/leave-out.patch) the region whose switching brings such an outage about, as the rule against resonance does. That guards nothing, since the real loop is still there,
and the pool is then solved on a network that it knows to be stale. In 658 tuned grids in which a line became the capacitor, the dispatch without that region broke a normal rating of the true grid, or misstated an overload, in 317. With the region it did so in none.
To refuse the interval instead would let any region on the loop stop the pool. So the outage stays counted as unchecked. No bound can close this bug: at a factor of 100,000 one watt is 0.1 MW, and at exact resonance the outage has no power flow.

The rounding of such a pair's shadow price [has its own page](bug-shadow-price-with-too-few-decimals.md).

**Test.** In `internal/power/coordinator`, `TestAnOutageThatLeavesASingularNetworkIsSkippedAndCounted` and `TestAPairWithAFactorOfThousandsLeavesNoRegionOut`. `TestAnOutageWithAFactorOfTensOfThousandsIsGuardedAgainst` is expected to fail.

**Cost.** It is a rule of format 2. A region that tunes a loop can make an overload ten times as large as before. A leader who breaks a pair whose outage has a factor above 500 on a tie is stopped by the witnesses, but no proof names it.
