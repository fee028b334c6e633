# Two replicas with damaged or old disks cannot get an old refusal back from the third

**How it showed.** The replicas alone had refused an interval, and their keys had changed since. One replica's record of that refusal was damaged, and before it was repaired a second went back to a copy of its disk. The first never repaired it, and the second stayed recovering. Nothing was lost.

**Found by.** The last check of the promises, on real processes.

**Cause.** A refusal that [rests on retired keys](../../../docs/protocol.md#retired-keys) is taken only from a majority of the replicas. A disk that was emptied or restored counts as a sender, but one that is damaged or silently old does not.

**Fix.** Still open, and nothing has been tried. It takes two faulty replicas of three, which is more than is assumed. [Emptying the old disk](../../../docs/procedures.md#backup-and-restore) mends both.

**Test.** `TestTwoReplicasOnOldDisksLearnARefusalByRetiredKeysFromTheThird` is expected to fail.

**Cost.** None, since nothing is fixed.

**In format 3.** Mended, by [committing in one way only](../../decisions/one-way-to-commit.md). [Its tests changed](../../reviews/changed-tests-commit.md) with that.
