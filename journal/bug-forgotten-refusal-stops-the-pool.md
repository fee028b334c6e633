# A liar that makes one replica forget a refusal stops the pool

**How it showed.** The agents were away. In its own turn, replica 3 had both witnesses sign a refusal, and kept that genuine lock to itself. It then had replica 2 alone sign 66 refusals that differed in their reason, which took about a minute. Replica 1 was given a new key, as a matter of routine. The liar showed it the lock and fell silent, and all the agents returned. Nothing was saved or refused again. The liar used no key but its own, and no message was lost. With 8 refusals the pool resumed.

**Found by.** A tester, on real processes. It is a regression: before [the cure of a wrong refusal](bug-forged-lock-on-another-refusal.md), the same pool resumed.

**Cause.** A voter remembers only the last 64 refusals that it has signed. Replica 1 vouches for the lock and replica 2 no longer can, so they [never agree](bug-lock-that-one-replica-vouches-for.md).

**Fix.** Still open. The pool goes on once the liar is [replaced](../docs/runbook.md#replacing-a-dead-replica). The earlier cure stays, because a wrong refusal is the worse harm. These cures were considered, and none was run:

- A voter could forget nothing. But the liar chooses the reasons, and keeps the interval open for as long as the agents are away. It would then decide how large a record grows that is written again with every signature. A larger bound only makes it wait longer.
- A voter could sign no more once its memory is full. The liar would then fill it, and an overdue interval could never be refused, even with no change of keys. A ration for each turn bounds nothing, since turns go on. A ration for each leader, in which only a leader's own refusals count against it, would at last be used up by honest leaders in a long outage.
- A voter could store the latest ballot that it has forgotten, and vouch for any lock up to that one. It would again vouch for refusals that nobody has signed. To be safe it must also store the last interval that those refusals covered, and the header that its signer sees does not give that.
- A refusal for time could have one fixed reason, so that a voter need only store the last interval that it has agreed to refuse. Readers would lose the reason, and refusals of an infeasible interval would still need a list.

The cure that is sketched for [the forged lock](bug-lock-that-one-replica-vouches-for.md) would mend this too, and looks the most promising.

**Test.** `TestALiarThatHasOneReplicaForgetARefusalCannotStopThePool` is expected to fail. `TestALockThatBothHonestReplicasRememberOutlastsAChangeOfKeys` plays the same with 8 refusals, and passes.

**Cost.** None.
