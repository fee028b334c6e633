# A replica that adopted an older lock was never released after a change of keys

**How it showed.** The agents were away. Replica 3 had the others sign two refusals, and kept both locks. Replica 1 restarted, adopted the first, and signed for that refusal again in a third ballot. The liar then had it adopt the second lock, and had replica 2 alone confirm the third. A replica's key was changed, and the liar fell silent. Nothing was saved or refused again, even with every agent back. The liar used no key but its own.

**Found by.** A tester, on real processes.

**Cause.** A lock by retired keys [releases a voter](lock-that-one-replica-vouches-for.md) only if that has signed, in the same ballot or a later one, for a refusal that it was not locked on. Replica 1 was locked on the first refusal when it signed the third ballot, so it stored nothing. Once it had moved to the second, the third lock could not release it. Replica 2 was locked on the third, and would sign for nothing else.

**Fix.** A voter now also stores the last refusal that it has signed for, whether locked on it or not. If it then adopts a lock on another outcome, that refusal counts as if it had not been locked when it signed. We first counted the last ballot in which it had signed for anything. That is as safe, but the signer's hostile caller showed that it vouched for ballots in which the voter had signed no refusal.

*Why this covers every such order of events.* Suppose that a voter has signed for a refusal, and is now locked on another outcome from an earlier ballot. If it was not locked on that refusal when it signed, it stored the ballot then. Otherwise it has moved since. It cannot have confirmed the earlier ballot, so it adopted that, and counted the ballot then. Every replica signs a certificate by the replicas alone, so a genuine one releases every honest replica that has its disk. An agent need not have signed it, and [may stay locked](agent-locked-on-what-was-never-committed.md).

*Why an interval still has one outcome.* Take a voter that confirms a committed outcome in some ballot. It had signed in no later one, so nothing that counted by then is later either. After that no genuine lock on another outcome is later than its own, and it heeds no forged one. So it never moves, and nothing more comes to count. The formal model has the rule, with `retired=1`, though only for three ballots.

**Test.** `TestAReplicaThatAdoptsAnOlderLockIsReleasedByARefusalThatItHadSignedAgain` and `TestAVoterThatAdoptsAnotherOutcomeIsReleasedByWhatItSignedForTheOneThatItLeft`. The tester's pool now resumes.

**Cost.** One more small record with each refusal that a voter signs, in a write that was due anyway. A pool that has already stopped in this way is not freed by an upgrade, but by replacing the liar.
