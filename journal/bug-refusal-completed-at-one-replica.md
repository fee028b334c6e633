# A liar that completes a refusal at one replica, just as keys change, stops the pool

**How it showed.** In the simulator the agents are away, and the replicas refuse by themselves. Replica 3 keeps its receipt from replica 1, shows replica 2 all three, and falls silent. Replica 2 commits, and its news is lost until a replica has been given new keys. Nothing is committed after that, even with every agent back.

**Found by.** The cure of [a wrong answer](bug-own-lock-vouches-for-retired-keys.md), of which this is the cost.

**Cause.** Replica 1 cannot take the refusal from one sender, since that might have forged it with the retired keys. Replica 2 votes no more in that interval, so replica 1 has no majority for anything else.

**Fix.** Still open. The pool goes on once the liar is [replaced](../docs/runbook.md#replacing-a-dead-replica), since a replica with an empty disk counts as a sender. Replica 2 cannot wait for the others when it is shown a whole refusal, because an honest sender's peers may since have stopped. A cure would have it vote again, under the new roster, in an interval that it has closed. That was not tried.

**Test.** `TestALiarThatCompletesARefusalAtOneReplicaAsKeysChangeCannotStopThePool` is expected to fail.

**Cost.** None.
