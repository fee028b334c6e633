# A forged lock on a refusal that only one replica signed stops the pool

**How it showed.** The agents were away. Replica 3 proposed a refusal to replica 1 alone, which signed it. The keys were then changed. With the retired ones, replica 3 forged a lock on that refusal, showed it to replica 1, and fell silent. Nothing was saved or refused again, even with every agent back.

**Found by.** A tester, on real processes.

**Cause.** Replica 1 takes the lock, because it remembers signing that refusal. Replica 2 has no such memory and only one sender, so it doubts the lock, and drops every proposal that carries it. When replica 2 leads, it waits for the lock that replica 1 reports, and never takes it. So neither can lead the other.

**Fix.** Still open. The pool goes on once the liar is [replaced](../docs/runbook.md#replacing-a-dead-replica). Restarting both honest replicas helps only if replica 1 had already rejoined when it was shown the lock, since it otherwise stores the lock as its own.

A replica that doubts such a lock could treat a proposal that carries it as a new one. The lock would release nothing, and the replica would sign only if it found for itself that the time was up. The lock would then be made anew under the new keys. That was not tried. It changes which proposals a witness hears, so it must first be shown that it cannot give an interval two outcomes.

**Test.** `TestAForgedLockOnARefusalThatOneReplicaSignedCannotStopThePool` is expected to fail.

**Cost.** None.
