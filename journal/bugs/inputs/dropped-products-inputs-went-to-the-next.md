# A dropped product's obligation was bid for the one that moved up

**How it showed.** The first of two products of ten minutes was dropped, and its 180 MW were required of the second. So too with zones.

**Found by.** A test of amended inputs, on real processes.

**Cause.** The change passed for a renaming or a redrawing.

**Fix.** It does not if the new meaning had another number before.

**Test.** `TestWhatMovesIntoADroppedProductsOrZonesPlaceDoesNotTakeItsInputs`.

**Cost.** None.
