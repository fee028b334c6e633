# A forged lock on a refusal that only one replica signed stopped the pool

**How it showed.** The agents were away. Replica 3 proposed a refusal to replica 1 alone, which signed it. The keys were then changed. With the retired ones, replica 3 forged a lock on that refusal, showed it to replica 1, and fell silent. Nothing was saved or refused again, even with every agent back.

**Found by.** A tester, on real processes.

**Cause.** Replica 1 took the lock, because it remembered signing that refusal. Replica 2 had no such memory and only one sender, so it doubted the lock, and dropped every proposal that carried it. When replica 2 led, it waited for the lock that replica 1 reported, and never took it. So neither could lead the other.

**Fix.** A replica's own memory no longer vouches for a lock. A lock that rests on retired keys is taken only from so many parties that one is honest, so no honest party ever holds a forged one. From fewer it is *hearsay*. Its sender may be honest and locked, so three rules keep the pool going:

- A party's claim to a lock that it has shown to be hearsay keeps nobody from leading or rejoining. Reads wait for the interval's outcome instead.
- Once the time is up, a leader puts forward each sender's hearsay in turn. So a liar's cannot crowd out an honest party's.
- A witness signs for hearsay as for a new refusal, only if it finds for itself that the time is up. The lock is then made anew, under the new keys.

*Why an interval still has one outcome.* Suppose that one is committed, and take the first later ballot that certifies another. Its signers include a correct voter that confirmed the first, and is locked on it. No genuine certificate can release that voter, since this is the first. One by retired keys releases a voter only if it has signed, after its lock's ballot, for a refusal that it was not locked on. To do that it must already have been released once, so there is no first time. This argument does not ask which proposals a witness hears, or which locks a leader knows of. The formal model checks it, with `retired=1`.

*Why no interval is refused wrongly.* A majority of the replicas sign the new certificate. An honest one among them has found that the time is up, or holds a genuine lock on that refusal.

The first form of this cure let a liar stop the pool in another way. One replica had confirmed a genuine refusal, and restarting agents were shown an older lock on a dispatch. They adopted that, and since the refusal was hearsay to them, nothing released them. So a lock by retired keys now also releases an agent that has only adopted its lock. By its own disk that agent has confirmed nothing, so the argument above does not rest on it.

A replica that adopts an older lock could [still be left locked](replica-adopts-an-older-lock.md), which took a further cure. An agent that has confirmed another outcome [still can be](agent-locked-on-what-was-never-committed.md), which is an open bug.

It was not enough only to let the doubting replica sign, as we first meant to. Two honest replicas can each be shown another forged lock as they restart, and both would have adopted theirs.

**Test.** `TestAForgedLockOnARefusalThatOneReplicaSignedCannotStopThePool`, `TestForgedLocksThatRestartingReplicasAreShownCannotStopThePool` and `TestAGenuineLockThatOneVoterHoldsOutlastsAChangeOfKeys`. `TestAgentsThatAdoptAnOlderLockAreReleasedByARefusalThatOneReplicaHasConfirmed` shows the second way. Each rule has its own test in `replica/hearsay_test.go`. The tester's pools now resume.

**Cost.** If keys change while a refusal by the replicas alone is locked but not committed, it may take a few more turns. If it is for infeasibility, it may have to wait until the time is up. Whoever holds the retired keys can make reads wait for one interval's outcome. A party that lost its disk no longer waits for ever for a lock that only one other holds, and rejoins without it. It is one of the faults that are allowed for, and the other voters' locks protect the outcome. For the same reason a forged lock may release an agent that confirmed, lost its disk and adopted its lock again. An agent writes one more small record when it adopts a lock.
