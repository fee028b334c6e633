# Tests changed with the auction

A second reader found each as strict as before. The first demands more, the second's bound is 3,000 as it was, and the third's kernel is gone from the tree.

- `TestSprintsMoveEveryOfferWithItsPrice` now watches a quarter of the offers, and demands that some offer is neither listed nor watched. It used to demand one that is not listed.
- `crowdedRounds` demands at least `WatchedColumns` bids. It used to demand twice the shortlist, which is now far shorter.
- `TestSumsOfManyListsHaveTheBitsOfPlainLoops` is now `TestRoughSumsHaveTheBitsOfPlainLoops`. Its other half tested a kernel that is gone.
