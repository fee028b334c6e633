# Slow disks had each leader deposed in turn

**How it showed.** With syncs of 4 s at every replica, an interval had no verdict after 100 s and five changes of leader. In the simulator, syncs of 4.5 s took 109 s and seven turns.
With such syncs at the agents alone, it took eleven turns and was refused.

**Found by.** A test of disk faults, on real processes.

**Cause.** A party is silent while it syncs. So the leader looked silent or idle, and each change of turn cost everyone more syncs.

**Fix.** A replica [allows for the lag that it measures](../../decisions/lag.md), and gives an interval up sooner by the syncs that a verdict takes.

**Still open.** A dispatch that is begun just before then is given until the usual time. If it fails, the verdict is three syncs late.
With syncs of 4 s at all thirteen parties of a pool on demand, one interval was saved after 57 s, and the next had its notice after 73 s. The vault's writes about double the syncs there.
That was seen on real processes, and has no test.
Under ADMM, syncs of 4.5 s at every party use up a second leader's share, and the dispatch is not committed by the deadline. `TestAPoolAllOfWhoseSyncsTakeSecondsSavesItsIntervalUnderADMM` is expected to fail.

**Test.** `TestReplicasWhoseSyncsTakeSecondsSaveTheirIntervalByItsDeadline`, `TestAgentsWhoseSyncsTakeSecondsHaveTheirIntervalSaved` and `TestReplicasWhoseSyncsTakeSecondsGiveNoticeByTheDeadline`.

**Cost.** In a pool that lags, a bad leader keeps its turn for longer.
