# Tests changed with the auction

Nobody but their author has checked these yet.

- `TestSprintsMoveEveryOfferWithItsPrice` now watches a quarter of the offers, and demands that some offer is neither listed nor watched. It used to demand one that is not listed.
- `crowdedRounds` demands at least `WatchedColumns` bids. It used to demand twice the shortlist, which is now far shorter.
- `TestSumsOfManyListsHaveTheBitsOfPlainLoops` is now `TestRoughSumsHaveTheBitsOfPlainLoops`. Its other half tested a kernel that is gone.
