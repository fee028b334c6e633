# A held region's magnified row can have a plain neighbour left out

**How it showed.** A region tunes a loop to a magnification of 900, which is allowed, rates 800 of its lines on that loop at 1 MW, and falls silent. Its neighbour's phase shifter then drives a flow that no output can undo. That neighbour is left out.

**Found by.** A developer, who was asking what a liar would gain from [a higher bound on resonance](honest-region-that-resonates.md).

**Cause.** Every line of the row is at its cap, and the neighbour's prices are the sum of those times the magnification: over 10⁹, which cannot be published. A held region may go without prices, so holding the neighbour too lets the solve succeed.
The bound on a stand-in sums what its lines carry for 1 MW across the region, and here that is no more than the 1 MW. The bound on the loop goes by one capacitor, and counts no lines.

**Its limits.** It needs a series capacitor, some hundreds of rated lines on the loop, and more flow than all shortages and surpluses could offset. By reasoning, the interval is refused if more regions have such prices than may be absent. We have not played that.

**Fix.** [A price may now be as large as 5 × 10¹²](../../decisions/long-prices.md). At the default cap and the largest magnification that is allowed, that takes over 700,000 lines.

**Test.** `TestAHeldRegionsMagnifiedRowCannotHaveAPlainNeighbourLeftOut`.
