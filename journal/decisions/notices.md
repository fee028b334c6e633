# Notices: a verdict without the agents

## The problem

With [one way to commit](one-way-to-commit.md), no refusal is committed while over a third of the agents are away. Readers are still owed a verdict by the
deadline, wherever format 2 gave one. That was whenever every replica was up, and none had given a receipt for a dispatch.

## The options

| a replica says | it is true | it stops nothing | it covers a quorum that is lost during the seal |
| --- | --- | --- | --- |
| "I have signed for no dispatch, and will sign no new one" | yes | yes | **no** |
| "I have given no receipt, and will give none" | yes | **no** | yes |
| that, but "unless the dispatch has a certificate" | **no** | yes | yes |
| **a pledge for one turn, and a notice once it has every pledge** | yes | yes | yes |

The first was built, and is in commit 7dda7e3c. A leader signs when it sends the final round, so it could give no notice from then on.
`TestAnIntervalIsRefusedIfItsQuorumHangsUpBeforeTheLastShareOfTheSeal` failed. It was also unsigned, so a reader had to reach every replica, and counted URLs.

The second and third are the variants `NOTICE_WITHOUT_PLEDGES` and `ANY_LOCK_OVERRULES` of `model/notice`. In the second, one honest replica gives notice while
the other gives a receipt, and the liar falls silent. Neither can then sign what the other can.

The last holds in all 6.4 million states of two turns. A search of three turns did not end in 200 s, except with every replica's key stolen (64,247 states).
It costs one more hop between the replicas, 20 ms in script 11, and two more writes at each. A clean interval costs a few bytes in each status.

## What we had not expected

- **The hard part is adoption.** A voter that restarts adopts the latest lock, since it may have confirmed that and forgotten. After an outage every agent has restarted,
  so all are locked on a dispatch that the replicas will never sign again. The pledges must free them.
- **Pledges must not free a voter that has confirmed.** That would be format 2's certificate by the replicas alone, and stolen keys fork it (`RELEASE_CONFIRMERS`).
  So a voter stores one more bit.
- **A void lock hides earlier ones.** A voter that is locked on an earlier refusal would not sign a new one. It adopts the void lock first, and is then freed (`RELEASE_ONLY_FROM_THE_VOID`).
- **A false notice could stop the pool for good.** A thief of a majority's keys can have agents confirm a void lock. The replicas therefore withdraw their notice once over
  a third of the agents say so. We weighed yielding to a majority's receipts instead, but then keys that were stolen after their retirement would make a notice false.
  If a third or fewer have so confirmed, the refusal needs a quorum of the others.

## Smaller choices

- **All replicas sign one body.** A verifier then checks one digest, and intersects no spans. They agree on the span by going by the slowest clock.
- **The signatures ride in the status,** which is repeated anyway and already takes detours. So a star of replicas needs no leader, and no turn of its hub.
- **A notice starts at the oldest open interval.** The first design gave notice of later intervals while one stayed unknown. But nobody then knows which dispatch is in force, and format 2 gave no verdict there either.
- **Replicas that hear a quorum wait 2 s.** A committed refusal has a reason, and a notice has none.

## The details, in format 3

A notice needs no leader. An anchored replica begins when the time is up by every replica's clock. If it hears a quorum it waits 2 s more, and for any dispatch that is being put to the voters.
Any one replica can serve the notice, and the agents that are up verify it and tell their operators.

A liar may leave either of [the two steps](../../docs/protocol.md#notices) half done, and neither then stops the pool. A pledge ends with its turn. A replica that has signed the notice shows the pledges to all who hold a void lock.
They free a voter that only [adopted](../../docs/protocol.md#restarting) that lock, or is locked on something earlier ([script 25](../../internal/lab/sim/testdata/25-void-lock.txt)).
They never free one that has confirmed that dispatch, so forged pledges cannot give an interval two outcomes. A replica that has given a receipt ignores them. If over a third of the agents say that they have, the replicas withdraw their notice and log an alarm.
