# An outage beside a series capacitor was not guarded against, though it could have been

**How it showed.** An outside judge failed one of 1,600 random workloads. The loss of a tie had a factor of 1,396 on a capacitor, and would have put a line 23,871 MW over its emergency rating. The dispatch counted that outage as unchecked.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** An outage with a factor above 1,000 was dropped, on the ground that no answer could be right to 0.01 MW. Up to about ten times that, most answers can.

**Fix.** Its pairs are now kept up to a factor of 10,000, and that workload passes. Above 1,000 the outage still counts as unchecked, since it may be held to worse than 0.01 MW. We tuned random workloads to such factors. Before, the judge failed 169 of 190 (factors up to 20,000). Now it fails 74 of 462 (up to 9,900). Of those, 71 are misses of under 0.4 MW, and two have another outage that is beyond the bound. In the two such misses that we traced, at lower factors, the judge had taken an island's few spare watts out at another bus than ours. The first version refused an interval in 3 of the 462, two of them because the factor magnified the last digits of a shadow price. So the exact checks of prices now allow up to ten times as much, in a region that shares in such a pair. The third [has its own page](guarding-left-a-region-out.md).

In format 2 it stayed open above 10,000, where the outage was published as unchecked. We tried bounds of 100,000 and a million on tuned grids. With all four penalty prices the first failed no solve, though two answers in three were out by over 0.01 MW or half a cent.
But where the flow on the lost branch cannot be brought to nothing, the pair is priced at its cap, and the factor carries that to bus prices of 10⁸ and more. Of 12,000 draws without prices for shortage and surplus, 23 more then had a region left out or the interval refused, and with
phase shifters 5 more. Any region on the loop could bring that about, so we kept the bound. At a million, solves failed even with every price set.

We also [tried leaving out](../../decisions/unguarded-outage/leave-out.patch) the region whose switching brings such an outage about, as the rule against resonance does. That guards nothing, since the real loop is still there,
and the pool is then solved on a network that it knows to be stale. In 658 tuned grids in which a line became the capacitor, the dispatch without that region broke a normal rating of the true grid, or misstated an overload, in 317. With the region it did so in none.
To refuse the interval instead would let any region on the loop stop the pool. So the outage stays counted as unchecked. No bound can close this bug: at a factor of 100,000 one watt is 0.1 MW, and at exact resonance the outage has no power flow.

**Format 3.** With [the take-back](../../decisions/take-back.md) and fine multipliers we tried again, on 759 grids that were tuned to within 0.0002 to 0.02% of resonance after an outage. The independent check guarded up to the same bound as the pool.
Each cell counts the intervals with a region left out or prices too high to publish, and then those that missed by over 0.01 MW or half a cent.

| bound | four penalty prices | then with a region held | with phase shifters | no price for shortage or surplus |
| --- | --- | --- | --- | --- |
| 10,000 | 8, 0 | 0, 0 | 14, 3 | 12, 5 |
| **100,000** | 8, 0 | 0, 1 | 16, 7 | 16, 15 |
| a million | 8, 0 | 0, 5 | 20, 8 | 24, 29 |

The 8 are regions whose own lines cancel before any outage. So rounding no longer stands in the way, and the bound is now 100,000. What does is the price. Where the lost branch's flow cannot be brought to nothing, the pair is at its cap,
and bus prices are the cap times the factor. At $2,000 and 100,000 that is 2 × 10⁸, and a dispatch has digits for 5 × 10⁸. More digits would be false ones: a reactance is known to 1 part in 10¹⁶, which moves such a price by the cap times the factor squared times that, or a cent at about 200,000.
In 1,694 harsher intervals, a region was held while the others tripled their loads or lost every generator, half of them with phase shifters. The new bound raised those with a region left out from 5 to 13. It raised the misses from 6 to 34, all in dispatches that count the outage as unchecked.
The worst were 0.04 MW and $0.07, and in three a held region's prices had too many digits to be listed. We took that over lines that would be thousands of MW over. A million would guard most grids too, but pays for it as the table shows.

The allowance on an offer's price still grows only tenfold with the factor. A hundredfold saved one interval of 759, and would leave lying replicas a twentieth of each equal offer.
We did not list such overloads without a price, as for an unguarded region. By the same arithmetic, 100 MW on the lost branch gives a figure that is out by 0.01 MW at a factor of a million, and at resonance there is none.
What is left is in [SECURITY.md](../../../SECURITY.md#an-outage-that-leaves-no-power-flow).

The rounding of such a pair's shadow price [has its own page](../reading/shadow-price-with-too-few-decimals.md).

**Test.** In `internal/power/coordinator`, `TestAnOutageThatLeavesASingularNetworkIsSkippedAndCounted` and `TestAPairWithAFactorOfThousandsLeavesNoRegionOut`. `TestAnOutageWithAFactorOfTensOfThousandsIsGuardedAgainst` now passes, and `TestAnOutageTooNearResonanceIsCountedAsUncheckedAndOnlyItsOwnPairsAreLeftOut` pins the rest.

**Cost.** It is a rule of the format. A region that tunes a loop can make an overload a hundred times as large as at first. A leader who breaks a pair whose outage has a factor above 500 on a tie is stopped by the witnesses, but no proof names it.

## The details, in format 3

- **Some bound must stay.** At exact resonance there is no flow to limit or to list. Near it, a pair at its cap makes bus prices of the cap times the factor. From about 200,000 the last bit of one reactance moves those by a cent,
  and they outgrow a dispatch's digits. [Higher bounds](outage-beside-a-capacitor-not-guarded.md) guard most such grids, but leave honest regions out in others.
- **The bound in dollars.** The dispatch is the optimum without that outage's pairs, so its cost and penalty together are never higher. It omits at most `contingency_price_cap`, or $2,000 an hour, for each MW by which a branch would be over.
  Those MW have no bound. Guarding would cost $16,000 an hour in the pool of `TestAnOutageTooNearResonanceIsCountedAsUncheckedAndOnlyItsOwnPairsAreLeftOut`.
