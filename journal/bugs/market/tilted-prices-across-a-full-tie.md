# Honest agents declined a take-back that had tilted prices across a full tie

**How it showed.** With a large region absent, its honest auditors declined the dispatch, and were left out. They said that a tie's ends "were told different things of the take-back".

**Found by.** The simulator's long tests of thin lines. No release has the bug.

**Cause.** A tie's [tilted shadow price](../../decisions/equal-shares.md#a-second-vector) was worked out from each end's priced sums.
An agent is shown only the border of a neighbour that is present. That lacks those sums, so the far end came out as 0. The tests of tilted prices used whole boundaries.

**Fix.** A take-back states each tie's tilted shadow price, as it does the other. It must equal what the region's own sums give, and what the far end states.

**Test.** `TestTiltedPricesAcrossAFullTieAreCheckedAgainstOnlyTheNeighboursBorders`

**Cost.** Such a take-back takes a byte more for each tie, and nine for a full one.
