# A replica that is locked on a refusal doubts a later lock once keys have changed

**How it showed.** In the simulator one honest replica was locked on a refusal that was never committed, and the other on a later dispatch. A replica's keys had changed since, and the third replica was silent.
Neither would sign for the other's outcome. So nothing was committed, though a majority of the replicas and every agent were up.

**Found by.** The author of the cure that causes it, in the simulator.

**Cause.** It is the price of [a cure for two outcomes](../keys/retired-key-completes-a-certificate.md). The first replica sees just what it would see if the second had completed that lock with a retired key, and the third were honest, cut off, and serving the refusal.

**Fix.** Still open. The pool goes on once the third replica is back and votes, or is replaced. A replica that has signed the later round does not doubt it.
A whole cure needs the agents to sign a final round only after the witnesses, which we have not built.

**Test.** `TestReplicasThatALiarHasLockedApartAsKeysChangeGoOnOnceItIsReplaced`. `TestAReplicaThatIsAloneLockedOnARefusalFollowsALaterLockThoughKeysHaveChanged` is expected to fail.

**Cost.** None, since nothing is fixed.

**In format 3.** Mended, by [committing in one way only](../../decisions/one-way-to-commit.md). [Its tests changed](../../reviews/changed-tests-commit.md) with that.
