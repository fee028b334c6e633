# A second reading of committing, notices, history and suspension

We read [one way to commit](../decisions/one-way-to-commit.md), [the notices](../decisions/notices.md), the window that sends history, and [the recovery from a suspension](../decisions/suspension.md), without having written them.
We found no way to two outcomes, to a late seal, or to have an honest party named. We found two bugs, and both lay in what `model/notice` had left out.

## A notice was withdrawn, and its interval saved

It takes one lying replica and one lying agent of four, which is within the assumptions. `TestALyingAgentCannotHaveANoticeWithdrawn` plays it.

1. The liar leads. One honest replica gives a receipt for a dispatch, and one honest agent confirms that.
2. The other replica and the other agents certify a refusal, and then the dispatch again.
3. The first replica is asked to confirm the refusal. Its lock is then no dispatch, so it pledges. The notice is whole.
4. The agents return. The honest one and the liar both say that they are bound. That is over a third, so the replicas withdraw the notice, and save the dispatch.

The documents said that a replica which has given a receipt does not pledge. The code asked only whether it was still locked on that dispatch.
That keeps the pledge true, since the refusal's certificate shows that the dispatch was not committed. But withdrawal assumes more: that no honest agent has confirmed at all. The model had no withdrawal.

| cure | |
| --- | --- |
| Count only agents that confirmed in the void lock's own ballot. | The notice stands, but the bound agent signs no refusal. With the liar silent, the pool stops. |
| Free that agent by the refusal's certificate. | Every party would have to keep and pass on a second lock. |
| **A replica that has ever given a receipt for a dispatch of the interval does not pledge.** | It stores one number, in the write of the receipt. Such an interval has no notice, as was documented. |

The model has the new property `stands`, which holds in all 6.3 million states. The old rule, `PLEDGE_AFTER_RECEIPT`, breaks it in 11 moves.

## Retired keys could stop the pool for good

A pledge by retired keys must count, since a replica that has given notice goes on showing its grounds after an amendment. So a thief of every old key could void any lock from before the change.
If the replicas had given receipts and the agents had not yet confirmed, each leader then put forward a refusal that its own signer would not sign. `TestPledgesByRetiredKeysDoNotStopThePool` plays that.
The thief's campaign forges no pledges, so it never met this.

A replica that has given a receipt now ignores pledges, since no true one can void its lock. It carries the dispatch in its next turn. If none has given one, a false pledge only has an overdue interval refused.

## The leap that is believed

Promise P8 gained an exception, and we looked for a way to do without it. There is none, if a suspended pool is to recover with nobody called:

- Each party sees the same in both runs: the time of day jumps, and the monotonic clock does not. A clock that counts sleep misses a pause by the host, and the source of time is the very thing in doubt.
- A machine that neither slept nor leapt can tell. Over a third of the agents already have that veto. Fewer cannot be given it, or liars with slow clocks would keep a woken pool stopped.
- A ledger has no gaps, so the pool cannot go on without refusing the intervals between. A refusal that could be taken back would be a second outcome.

SECURITY.md did not say this, and no test had a leap that outlasts its probation. Both are mended.

## What held, by reading

- `Release` never frees a voter from a dispatch that may be committed. `TestRulesAreTheRealVoters` had gone from 35 states to 65 because each of its 30 locks may now be confirmed or only adopted. It now checks that pledges free just the second kind.
- A notice binds its later intervals too, since each replica signs it while the first is open. The number of replicas cannot change, so no amendment makes a new majority of a liar and newcomers. A replaced replica counts as a lost disk.
- A witness's held signature cannot outlast a pledge: its turn is no later, so its lock is void.
- An agent leaves an interval that is late by either clock in the same step as it would seal, and before that.
- A peer's word moves only its own window. A refusal that an agent sends has no unsigned field.
- `Thief`, seeds 5000 to 5999: no fork and no halt, before the two cures.

We did not attack the client's and the console's handling of notices, and played nothing on real processes.

## A seed that still fails

`TestRiggedBidsBreakNoPromise` fails at seed 931. A region is held, the pool's ratings are hard, and the interval is refused because a tie would be 69 W over.
The referee's own solver agrees that no dispatch is within 70 W of that rating, and finds one within 100 W. Limits now give way by 9 to 20 W, so the refusal is as documented.
But `gridtest.FeasibleHeld` still demands 250 W while a region is held, which the steps of relaxation used to give. To use `Feasible` there would pass this seed, and would be less strict. We have changed neither side.

## The changed tests

We compared the tests in [changed-tests-commit.md](changed-tests-commit.md) and [changed-tests-edges.md](changed-tests-edges.md) with 4f5ed9e8, most of them line by line, and went through the names of all 297 that are gone. These hazards had lost their tests:

| lost | now |
| --- | --- |
| The storm of `rekey_storm_test.go` no longer asked for any verdict while the agents are away. | It waits for a notice, with the same seeds. |
| `TestAnAgentConfirmsOnlyWhatAMajorityOfTheReplicasHaveByTheKeysInForce` went with its file, but its rule stands, and the notice rests on it. | It is back, in the new keys' turns. |
| `TestSevenYearsReachAnEmptyDiskTwice` went with Raft, and the window had no test of its own. | It is in `history`, with lost batches and a false answer. |
| The leap in `TestLeapOfTheClocksUsesUpNoFuture` now ends a second before it would be believed. | `TestALeapOfEveryClockThatOutlastsItsProbationUsesUpOnlyItsOwnLength` has the other side. |

Two are weaker on purpose, and say so: an agent writes once more, and a stalled caller is evicted after five graces and not one.

Commit 0aa83517 deleted tests of what a stand-in kept, named or priced, which no list of changed tests had. A stand-in now has none of those lists, and a held region brings no pairs of its own to a round.
`TestAnOfferForAUnitThatIsOutOfServiceIsTurnedAway` went when units got [a status](../decisions/missing-figures.md), and `TestTheOldOffersOfARetiredUnitKeepNoLaterInputsOut` has its hazard.

The four changes in [changed-tests-prices.md](changed-tests-prices.md) are each as strict, or stricter.
