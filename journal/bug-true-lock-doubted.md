# A true lock is doubted if keys change before anyone else has it

**How it showed.** In the simulator a leader and one witness certified a dispatch, and the leader locked on it. That lock reached neither witness and no agent. The witness that had signed then stopped, and a replica's keys changed.
The other witness doubted the lock, and the leader would sign nothing else. So nothing was committed, though a majority of the replicas and every agent were up.

**Found by.** The author of the cure that causes it, in the simulator.

**Cause.** It is the price of [a cure for two outcomes](bug-retired-key-completes-a-certificate.md). The second witness sees just what it would see if the leader had completed that lock with a retired key.
The same holds for a replica that is locked on a refusal which it cannot know to be uncommitted, whoever sends it the later lock.

**Fix.** Still open. The pool goes on as soon as the third replica is back, or is replaced. A witness that signed the round, or that over a third of the agents show the lock, does not doubt it.
A whole cure needs the agents to sign a final round only after the witnesses, which we have not built.

**Test.** `TestALockFromBeforeAChangeOfKeysIsCarriedByAReplicaThatSignedItOrThatTheAgentsShowIt` and `TestAPoolThatDoubtsATrueLockGoesOnOnceItsThirdReplicaIsBackOrReplaced`.
`TestAPoolGoesOnThoughOnlyOneReplicaHoldsALockFromBeforeAChangeOfKeys` is expected to fail.

**Cost.** None, since nothing is fixed.
