# An undispatched region did not notice that it had lost its inputs

**How it showed.** While a region's machine was being rebuilt, an amendment let its stand-in lapse. It had signed for 45.4 MW, came back with an empty folder,
and bid 25.4 MW as fresh.

**Found by.** The review of 582b9f50.

**Cause.** An undispatched part does not say when the region last took part, which was the only evidence of a loss.

**Fix.** An agent that starts and finds its region undispatched, having missed intervals, waits for a restatement. It need not if it watched those intervals
pass, or if its disk has already seen the region undispatched since the last amendment that [could have made it so](../inputs/late-starter-doubted.md). Without those two exceptions, a restart on a new `region.json` was taken
for a loss.

**Test.** `TestAnUndispatchedRegionThatHasLostItsInputsSitsOut`, `TestAnAgentThatSawItsRegionBecomeUndispatchedHasLostNothing` and
`TestADiskThatSawTheRegionUndispatchedVouchesOnlyForThatRoster`.

**Cost.** [A whole disk was doubted too](../inputs/whole-disk-doubted.md), if its agent was down during the amendment, until the replicas could vouch for it.
