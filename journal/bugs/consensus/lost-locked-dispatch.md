# A locked dispatch whose every copy is lost stops the pool for good

**How it showed.** Replica 3 is down while the agents lock on a dispatch. The two replicas that stored it lose their disks, and so does one agent that sealed it. The interval then stays unknown. That takes more faults than are assumed.

**Found by.** The review of 582b9f50.

**Cause.** The replicas rebuild a dispatch from the agents' parts, and one part no longer exists.

**Fix.** Still open, and no safe cure exists. Take a second run, in which the two replicas exchange their receipts, save the dispatch and show it to a client before they lose their disks. A test plays both runs, and finds every disk that remains the same in both, byte for byte. So whatever the pool does in one, it does in the other. A refusal or another dispatch would contradict what that client has read. And the locked dispatch cannot be saved, since the lost part came from inputs that were on the lost disk, and only its digest is left. More copies would only raise the number of disks that must be lost. The way out is for people to [found a successor](../../../docs/procedures.md#founding-a-successor), which step 11 of the guide plays with real processes.

A long run of the simulator found a passing form of this, which `TestAnIntervalIsLearntThoughItsOnlyWholeCopyIsAwayAndAnAgentKeepsBackItsPiece` plays as an expected failure. One replica that stored the dispatch loses its disk, the other is down for 19 s, and a hostile agent keeps back its piece. The interval stays unknown until that replica is back.

**Test.** `TestALockedDispatchWhoseEveryCopyIsLostDoesNotStopThePool`, whose second case is expected to fail, `TestThoseWhoRemainCannotTellWhetherALostDispatchWasSaved` and `TestDeploymentGuideWorksAsWritten`.

**Cost.** The members need new keys and a new `pool.json`, and intervals count from 1 again.

**In format 3.** No design removes this, so it is now [a stated limit](../../../SECURITY.md#what-no-agreement-protocol-can-do), and [its tests pin it](../../reviews/changed-tests-commit.md).
