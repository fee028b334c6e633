# A tie that only its far end has opened still counts in the losses

**How it showed.** In a pool with losses, the judge failed dispatches that had an undispatched region. In `check/run --seeds 200011 --whole-market`, an island's losses were 2.48 MW too low,
a price was $17/MWh from the optimum's, and flows passed their listed overloads by 0.04 MW. Every agent sealed them. This breaks P36 and P37 within the assumptions.

**Found by.** [The check of the new market](../../reviews/promises-new-market.md).

**Cause.** `interior.newLosses` weighs each tie that the region's own data has in service. A tie is also open if its far end says so, or is undispatched. Its tangent is then taken at no flow, which is minus its weight.
With those ties' points at 0, the same two intervals were within 2 × 10⁻⁸ of the optimum. A region that is merely held opens no tie.

**Fix.** Still open. A region states its weights and intakes before it knows which ties are closed. This design needs no second statement. It has not been built.

- A tie's end is a boundary bus, so its intake is known to all: -1 at that bus, and nothing on any line or entry. `model.Tangents` gains a weight for each tie, beside `TieSlopes`. A piece's weight and intake then cover only its lines, and may be nothing.
- `market.addLossRows` adds the weights of closed ties to their island's, and the bid for losses takes their shares at their buses. The central solve does the same.
- `interior.Losses` works out its shares from the ties that its slice has closed, for `Take`, `Means` and `Share`.
- `check.checkWeights` expects the lines' weight plus those of the ties that have a place in `Boundary.Islands`, which both ends already check. It needs two liars: a leader that counts an open tie, and one that drops a closed one.

That changes signed bytes, and so format 3's samples and the bounds on messages.

**Test.** `TestATieToAnUndispatchedRegionLosesNothing` and `TestATieThatOnlyItsFarEndHasOpenedLosesNothing`, in `internal/lab/sim`. Both are expected to fail.
