# Allowances that a capacitor cannot widen

**The problem.** An agent's exact checks allow for rounding, and a series capacitor magnifies rounding. So each allowance was multiplied by one figure for the whole region. Replicas that all lie could use that room:
to [price a line that was not full](../bugs/network/line-priced-beside-a-capacitor.md), to [choose among equal offers](../bugs/market/equal-offers-beside-a-capacitor.md), and to [hide an island's imbalance](../bugs/market/imbalance-hidden-in-magnified-injections.md).
Each narrower allowance that we had tried turned down honest dispatches.

We measured honest dispatches by `go test ./internal/power/solver/coordinator -run SurveyOfTuned -tuned 1500 -v -method bids`, which plays about 10,600 intervals. Before these changes 27 of them had no dispatch.

| change | what a liar can do | intervals with no dispatch |
| --- | --- | --- |
| A capacitor widens only the last digits of an allowance, and a rating's by 0.1 W at most. This came with [the take-back](take-back.md), since outputs are no longer rounded. | It cannot price the line. Between equal offers of 2,000 MW it moves 0.8 MW at a gain of 1,000, where it moved 2,000. | 27 |
| The island's tree adds up the buses' own injections. | It hides 5 mW in a region, and not 0.3 W. | 27 |
| *Lost:* cap what a capacitor adds to a price's allowance. | It moves 1.2 MW at any gain. | **65** |
| Each bus's price has its own magnification, and is refined twice. | It moves under 1 MW at a gain of a million, where it moved 190. | 27 |

**A test that passed too easily.** After the first change the test of equal offers passed, and we took the bug for cured. It had a gain of 1,000. At 100,000 the replicas still moved 18 MW, and at a million 190.
The unit was not on the loop at all, so nothing magnified its price. `interior.ExactPrices` now estimates that for each bus, by two trials with arbitrary boundary and shadow prices.
A unit whose own price is magnified M times is still allowed M × price × 10⁻⁹ of its range.

**The island's sum.** We had written that no one region could check it, and that vast figures made it incurable. That was wrong. The tree of ties added up *equivalent* injections, which are tens of millions of MW each way, and so rounded at tenths of a watt.
But a capacitor changes only how power divides. The sum of the buses' own injections is the same number, without the vast terms. A central solve now puts that sum into the tree, and a region with such a capacitor holds the tree to it.
Liars would need some 600 such regions to hide what the root's own 1.5 W leaves of the 4.7.
