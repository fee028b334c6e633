# Slow disks had each leader deposed in turn

**How it showed.** With syncs of 4 s at every replica, an interval had no verdict after 100 s and five changes of leader. In the simulator, syncs of 4.5 s took 109 s and seven turns.
With such syncs at the agents alone, it took eleven turns and was refused.

**Found by.** A test of disk faults, on real processes.

**Cause.** A party is silent while it syncs. So the leader looked silent or idle, and each change of turn cost everyone more syncs.

**Fix.** A replica [allows for the lag that it measures](../../decisions/lag.md), and gives an interval up sooner by the syncs that a verdict takes.

**Still open.** A dispatch that is begun just before then is given until the usual time. If it fails, the verdict is three syncs late.
With syncs of 4 s at all thirteen parties of a pool on demand, one interval was saved after 57 s, and the next had its notice after 73 s. That was before [the vault gave way to the rounds](feeds-stopped-a-pool-with-slow-disks.md), and we have not run it again.
In the simulator, with feeds and syncs of 7 s at every party, the verdict takes 61.6 s. `TestAPoolThatIsTooSlowToSaveGivesItsVerdictByTheDeadline` is expected to fail.
Under ADMM, syncs of 4.5 s at every party use up a second leader's share, and the dispatch is not committed by the deadline. `TestAPoolAllOfWhoseSyncsTakeSecondsSavesItsIntervalUnderADMM` is expected to fail.
That leader offers its turn at the last call, and the change costs two syncs. We had it keep its turn in a pool that lags. The test still failed, and with syncs of 3.5 s at the agents an interval took 48 s for 36 and left two regions out. We did not keep that.

**Test.** `TestReplicasWhoseSyncsTakeSecondsSaveTheirIntervalByItsDeadline`, `TestAgentsWhoseSyncsTakeSecondsHaveTheirIntervalSaved` and `TestReplicasWhoseSyncsTakeSecondsGiveNoticeByTheDeadline`.

**Cost.** In a pool that lags, a bad leader keeps its turn for longer.
