# An operator's console showed every congested tie as out of service

**How it showed.** In the detail of a region, a tie had no flow and was out of service whenever the region across it had a priced tie. The dispatch itself was
right.

**Found by.** The review of 582b9f50.

**Cause.** The console validated a neighbour's border as if it were whole boundary values. A border keeps the ties' shadow prices, but not the sums that explain
them, so it failed.

**Fix.** It calls `ValidateBorder`.

**Test.** `TestACongestedTieIsShownInServiceWithItsFlow`.

**Cost.** None.
