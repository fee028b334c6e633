# A plain restart made an agent forget that its inputs had been sent again

**How it showed.** In a wall-clock pool, an agent's disk was emptied and its feed restated every list. The agent was killed 0.03 s after the next opening, with its disk whole, and was back in 0.1 s.
It said again that its inputs were lost, and was left out. A feed that restates only once would have left it out until somebody looked.

**Found by.** The independent check of the promises, on real processes.

**Cause.** The loss was on the disk, and the restatement only in memory. That was on purpose: an old disk could have brought back a restatement, and nothing showed that it was old.

**Fix.** [The replicas' notes](lost-before-any-bid.md) now show that. So from a loss until the next bid, the store says which lists have been restated, by request or by file. What an earlier run wrote there is
dropped whenever a new loss is found: by a note, by a later dispatch, by damage, or because the region is undispatched and nobody vouches for the disk.

**Test.** `TestAPlainRestartDoesNotForgetWhatWasRestated` and `TestARestatementThatCameBeforeTheLossWasFoundOutlastsARestart`. `TestAnOldDiskWithPlansForTheSignedIntervalIsNotTakenForWhole` has the old disk.

**Cost.** One more key in the store of inputs, while a loss is being mended.
