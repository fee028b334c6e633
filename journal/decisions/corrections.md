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
| Replicas keep every dispatch's stand-ins: 0.2 MB an interval at 10,000 buses, against the ledger's 0.08 | The held region makes its own again from its bid. It would have to be up, and could refuse. |
| Either side of a close call, and no cuts | No draft for such an interval. Round data make close calls, and the operators see the figures before they sign. |

## A region that declines

The first design needed every region that had bid, so that nobody could move a figure by staying away. But that is a veto, and the winner of a wrong price would keep all of it.

| option | |
| --- | --- |
| Leave out whoever is late, as a binding interval does | A fault or a leader would choose the figures. Not built. |
| **The correction names the regions to hold, so a quorum's leave covers that** | Chosen. It is the ordinary absence, with its audits, and one more field. It also serves for a region that has left the pool, has lost its bid, or keeps the rounds from converging. |
| Hold the region at its first dispatch's outputs | Those answered the wrong price. And a part that is held in its own interval would break the rule by which every reader tells a held part. Not built. |

**Being held is not neutral.** In the test's pool of 80 buses, whose load falls by a tenth in that interval, this is what each region owed the others, in $/h:

| region | first dispatch | the draft with all | the draft that holds it |
| --- | --- | --- | --- |
| 2 | 3,337 | −3,954 | −2,267 |
| 3 | 5,207 | 5,494 | 4,275 |
| 4 | −711 | −1,454 | −2,090 |

So two of the three owe less if they are held, and one of them less than at first. That is R43. A held region keeps the outputs and loads of the interval before, and its ties are valued at the neighbours' ends.
Every other price can move too: [an attack](../reviews/README.md) took one from $48 to $4,427 by holding a region, with no input changed.
A rule that it never gains would need the figures that it has withheld. The operators see these before they consent.

## Wrong guesses

- **That a derived roster keeps the runs apart, as it does for an outlook.** A rerun's pool must know the binding rosters, and the binding run has already signed that very interval. Anyone could have ended a rerun by showing it the first dispatch, or its lock.
  In a rerun's pool the binding rosters now count only for earlier intervals.
- **That two second runs could share a link's queue under one flag.** Each would have replaced the other's statuses. Each now has a tag.

## What is left

- R43, above. And once the replicas have dropped an interval's stand-ins, every region that bid has its veto again.
- A region that bids again under its old commitment is caught only by an audit, and [not always by one of its own export](../reviews/attack-corrections.md#hindsight-and-one-export).
- The simulator has no second runs. Faults in a rerun are played only by the tests of package `node`.
