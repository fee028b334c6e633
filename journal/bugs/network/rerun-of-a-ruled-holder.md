# True exports did not rerun if a held region had been outvoted on one of several schedules

**How it showed.** A holder of two outside networks' gateways missed a new schedule, was dispatched on the median, and then went down. The rerun was 90 MW from the saved dispatch.

**Found by.** A test of reruns on a real pool. No release has the bug.

**Cause.** No ledger keeps a ruling. The rerun inferred it from the region's signed load, which can show only one figure. It took a ruling on a link for one on the network.

For the same reason, `verify` did not compare a holder's signed load with its exported bid.

**Fix.** Each part of a dispatch lists the schedules that replaced its region's own, and the rerun and `verify` read those.
We first ruled again on the other holders' older exports. That needed more files, and without them could not tell apart schedules that give the same load.

**Test.** `TestAHolderThatWasOutvotedOnOneOfSeveralSchedulesIsRerunExactly`, `TestARulingThatHasChangedSinceIsRerunWithNoOlderExports`

**Cost.** About 13 bytes in the part of a region that was overruled.
