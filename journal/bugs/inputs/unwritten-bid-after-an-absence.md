# A bid was lost if its agent died at once and the region was then amended

**How it showed.** An agent came back from an absence, bid one interval, and was killed as that was saved. An amendment then made its region undispatched. The agent had kept its disk, yet `GET exports/N` gave 410, and `GET inputs/N` had neither `opening` nor `bid_lost`.

**Found by.** A test of changes of equipment, on real processes.

**Cause.** A bid is written down after its outcome. If the agent dies first, its next run makes the bid again from the region's part in the dispatch in force. An undispatched region has no such part. `settleUnseen` then presumes one bid, and only if the vault shows that the agent was taking part. A region that had left the pool presumed none.

**Fix.** A read of a past interval with no bid asks a replica's API for the region's part, or takes `?commitment=`. It makes the bid again from what the vault held before the interval, under each `region.json` that the vault then had. Only a bid that opens the commitment is given. Nothing new is stored.

**Test.** `TestAnUnwrittenBidAfterAnAbsenceOpensThoughItsRegionHasBecomeUndispatched`, `TestAnUnwrittenBidOpensThoughItsRegionHasLeft` and `TestAnUnwrittenBidIsNotCalledLostUntilItHasBeenSought`. On real processes, with the kill 30 ms after the seal and 30 ms of delay each way, the export of 6 folders gave 410 before the fix and 200 after it.

**Cost.** A read of an interval that the region missed asks a replica, and waits up to 5 s for it. With no answer its export gets 503, where it got 410. A bid with a change that reached neither the vault nor the disk still cannot be made again.
