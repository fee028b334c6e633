# Corrections: solving a saved interval again

[revisions.md](revisions.md) has what becomes of the draft. This is about the rerun that makes it.

**The problem.** Wrong telemetry from one region took a price from $27 to $5,000. It could be shown only by giving one person every region's export, and nothing could be settled on that.

**The decision.** A rerun is a second run, as [an outlook](outlook.md) is, and the two share their loops, links and gate. It forks the pool just before the corrected interval.
[protocol.md](../../docs/protocol.md#reruns) has the rules.

## The floor, and the times

Nothing of a past interval is warm, so the floor is one cold interval. This is one drill of `10k+regions=40+switch=3+thin=10` with seed 661207, on 16 cores of a busy machine. Region 1 lowered its load by a tenth.

| | |
| --- | --- |
| the drill's first interval, which is cold | 1.50 s |
| two reruns, from the dispatch that they followed to the draft | 2.1 and 2.6 s, of which 0.25 s is the wait before the summons |
| the binding intervals after none, and after the first rerun | 0.90 and 0.74 s; 0.88 s |

A real correction also waits for the next dispatch, and for people. It was not timed at 70,000 buses.

## The options

Only the first of each pair was built.

| chosen | not chosen, and why |
| --- | --- |
| The proposal and its leaves are files, as an amendment is | Live votes. They need a store, gossip and an API at every agent, for a decision that people take. |
| Each try's roster names the dispatch that it follows | One roster for the correction, and a mark on every disk. That costs a sync, and an old disk forgets it. A correction may now have several drafts, but only consents make one count. |
| One replica's summons starts it, and speaks for itself | Replicas that agree on a queue. Heeding one summons from each is enough to keep a liar from blocking the rest. |
| The summons has the agent's two old parts | An agent that catches up from the second replicas. It would begin under the founding roster, with a signer that has forgotten what it signed there. |
| Today's keys on that day's roster | That day's keys. A correction often follows a lie, and so a rotation. |
| Replicas keep one stand-in for each absence | The held region makes it again from its bid. It would have to be up, and could refuse. |
| Either side of a close call, and no cuts | No draft for such an interval. Round data make close calls, and the operators see the figures before they sign. |

## Wrong guesses

- **That a derived roster keeps the runs apart, as it does for an outlook.** A rerun's pool must know the binding rosters, and the binding run has already signed that very interval. Anyone could have ended a rerun by showing it the first dispatch, or its lock.
  In a rerun's pool the binding rosters now count only for earlier intervals.
- **That two second runs could share a link's queue under one flag.** Each would have replaced the other's statuses. Each now has a tag.

## What is left

- R43: a region that stays out of every rerun prevents the correction.
- A region that bids again under its old commitment is caught only by an audit. With the same offers, no unit's output moves against its price, so the two dispatches alone could bound that. It was not built.
- A region that went absent in the very interval in which an amendment refitted its stand-in cannot be held again, since only the refitted one is kept.
- The simulator has no second runs. Faults in a rerun are played only by the tests of package `node`.
