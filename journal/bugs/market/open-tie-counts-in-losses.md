# A tie that only its far end has opened still counts in the losses

**How it showed.** In a pool with losses, the judge failed dispatches that had an undispatched region. In `check/run --seeds 200011 --whole-market`, an island's losses were 2.48 MW too low,
a price was $17/MWh from the optimum's, and flows passed their listed overloads by 0.04 MW. Every agent sealed them. This breaks P36 and P37 within the assumptions.

**Found by.** [The check of the new market](../../reviews/promises-new-market.md).

**Cause.** `interior.newLosses` weighs each tie that the region's own data has in service. A tie is also open if its far end says so, or is undispatched. Its tangent is then taken at no flow, which is minus its weight.
With those ties' points at 0, the same two intervals were within 2 × 10⁻⁸ of the optimum. A region that is merely held opens no tie.

**Fix.** A region speaks before it knows which ties are closed. But a tie's end is a boundary bus, so its intake is known to all: -1 at that bus, and nothing on any line or entry.
So a piece's weight, entry and intake now cover only its lines, and `Tangent.Ties` weighs each tie apart. Each slice lists the region's open ties in `Losses.Open`, and everyone adds the rest.
Witnesses hold that list to the network. Before it seals, an agent holds it to the ties' places in their islands, on which both ends must agree. A piece that is left with no weight is in no sum.

A second statement, once the ties are known, would have cost a round. Taking open ties from a weight that has them all would have lost digits.

**Test.** `TestATieToAnUndispatchedRegionLosesNothing`, `TestATieThatOnlyItsFarEndHasOpenedLosesNothing` and `TestAllReplicasTogetherCannotChooseWhichTiesHaveLosses`, in `internal/lab/sim`.
`TestLossesAreAlikeWhetherOneEndOpensATieOrBothDo`, in `coordinator`, has random islands and the central solve.
