# True exports did not rerun if a held region had been outvoted on one of several schedules

**How it showed.** A holder of two outside networks' gateways missed a new schedule, was dispatched on the median, and then went down. The rerun was 90 MW from the saved dispatch.

**Found by.** A test of reruns on a real pool. No release has the bug.

**Cause.** No ledger keeps a ruling. The rerun inferred it from the region's signed load, which can show only one figure. It took a ruling on a link for one on the network.

**Fix.** The rerun rules again on the holders' exports of the region's last interval, if those are given. Otherwise it tries the region's own figures, the one that its load shows if it has only one, and a ruling on the exports at hand.
It takes the first that gives the signed load. If none does, its error names the exports to add.

**What is left.** Without those exports, schedules that give the same load cannot be told apart, and the rerun may differ.

**Test.** `TestAHolderThatWasOutvotedOnOneOfSeveralSchedulesIsRerunExactly`, `TestARulingThatHasChangedSinceIsTakenFromTheExportsOfItsInterval`

**Cost.** A dispute may need a second export from each other holder.
