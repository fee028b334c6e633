# A tie that only its far end has opened still counts in the losses

**How it showed.** In a pool with losses, the judge failed dispatches that had an undispatched region. In `check/run --seeds 200011 --whole-market`, an island's losses were 2.48 MW too low,
a price was $17/MWh from the optimum's, and flows passed their listed overloads by 0.04 MW. Every agent sealed them. This breaks P36 and P37 within the assumptions.

**Found by.** [The check of the new market](../../reviews/promises-new-market.md).

**Cause.** `interior.newLosses` weighs each tie that the region's own data has in service. A tie is also open if its far end says so, or is undispatched. Its tangent is then taken at no flow, which is minus its weight.
With those ties' points at 0, the same two intervals were within 2 × 10⁻⁸ of the optimum. A region that is merely held opens no tie.

**Fix.** Still open. A region states its weights and intakes before it knows which ties are closed. It must state them again once it knows, and the seal must check that they leave out just the open ties.

**Test.** `TestATieToAnUndispatchedRegionLosesNothing` and `TestATieThatOnlyItsFarEndHasOpenedLosesNothing`, in `internal/lab/sim`. Both are expected to fail.
