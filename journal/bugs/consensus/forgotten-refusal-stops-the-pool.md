# A liar that made one replica forget a refusal stopped the pool

**How it showed.** The agents were away. In its own turn, replica 3 had both witnesses sign a refusal, and kept that genuine lock to itself. It then had replica 2 alone sign 66 refusals that differed in their reason, which took about a minute. Replica 1 was given a new key, as a matter of routine. The liar showed it the lock and fell silent, and all the agents returned. Nothing was saved or refused again. The liar used no key but its own, and no message was lost. With 8 refusals the pool resumed.

**Found by.** A tester, on real processes. It was a regression: before [the cure of a wrong refusal](forged-lock-on-another-refusal.md), the same pool resumed.

**Cause.** A voter remembered only the last 64 refusals that it had signed. Replica 1 vouched for the lock and replica 2 no longer could, so they [never agreed](lock-that-one-replica-vouches-for.md).

**Fix.** At first a replica was made to forget no refusal while its interval was open. That left [a list without a bound](refusals-without-a-bound.md), which has since been removed. The rest of this entry is about the first cure. A replica still vouches only for what it has signed, so the argument for one outcome is unchanged. An agent keeps the bound. It signs as fast as a leader asks, and a lock by the replicas alone never needed its signature.

Two other cures were rejected. If a replica signed no more once its memory was full, a liar could fill it, and an overdue interval could never be refused. If it vouched for any lock up to the latest ballot that it had forgotten, it would again vouch for refusals that nobody had signed.

A liar with a retired key could [still stop the pool](lock-that-one-replica-vouches-for.md) in a like way.

**Test.** `TestALiarThatHasOneReplicaForgetARefusalCannotStopThePool`. The tester's pool now resumes.

**Cost.** A replica's list has no fixed bound, and is written whole with each refusal that it signs. An entry takes about 40 bytes. Without a quorum of the agents a witness waits 300 ms before it signs, so a liar can add at most about 12 MB for each day that they stay away. Such writes would slow the replica, and we have not measured by how much. With a quorum, the next honest leader closes the interval. The list is dropped when the replica first signs a refusal of a later interval.
