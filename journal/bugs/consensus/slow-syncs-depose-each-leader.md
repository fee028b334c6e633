# Slow disks have each leader deposed in turn (open)

**How it showed.** With syncs of 4 s at every replica, the notice came at 77 s of 60 in one of two runs. The other saved in 34 s. In the simulator, syncs of 4 s take 55 s, and of 4.5 s take 109 s and seven turns.

**Found by.** A test of disk faults, on real processes.

**Cause.** Inferred from the simulator: a replica is silent while it syncs, so its peers depose it, and each change of turn costs more syncs.

**Cure.** None has been tried.

**Test.** `TestReplicasWhoseSyncsTakeSecondsSaveTheirIntervalByItsDeadline`, which is expected to fail.
