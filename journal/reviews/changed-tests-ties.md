# Tests that changed when ties were weighed apart

[A second reader has checked these](attack-market-cures.md#the-changed-tests).

- `TestMalformedLossesAreTurnedDown`: a piece whose lines weigh nothing is now valid if a tie has weight. That case now clears the ties too, and five cases are new.
- `gridtest.BusyBuses`, by which named contingencies are judged, now counts a link only if both its ends have it in service.
- `TestADispatchWithLinksIsReadBackWhole` counts the `unpaired_links` too, and `check/documents.py` reads them.
- `TestNoBusThatMakesOrTakesPowerCanBeCalledIdle` lost its case of a link's bus, on which a region no longer has a say. `TestALinkThatItsFarEndHasOutLeavesItsBusIdle` sees that a link in service makes its bus busy.
