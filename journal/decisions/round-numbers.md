# Round numbers that survive a restart

## The problem

Two findings pulled against each other.

An equivocator need never be named. A header's term held 24 random bits, drawn at each start, so that a leader
with an old disk could not be made to contradict a header that it had forgotten. A liar just flipped one of those
bits for its victim. So two headers for one round must be proof whatever else differs, the turn included. Then an
honest replica must never sign one round number twice, though it may have lost its disk.

And after the whole pool lost power, agents acted on round 1 of an interval in which they had acted on round 6.

## The leader

| option | why not |
| --- | --- |
| Count the turn as part of the round. | A liar names one of its earlier turns for the victim, and leaves no proof. |
| Write each number down before signing. | An old disk forgets it, and it puts a write in every round. |
| Lead nothing in the interval in which one restarted. | After a power cut nobody could lead. |
| Ask the agents which numbers are used. | They cannot know of a header that only one agent, or only a liar, was sent. |
| Give every turn its own range of numbers. | Safe, but round 5 would follow round 4 as 100,001 after every change of leader. |
| **Give every turn a range, and use it only after a restart.** | Chosen. |

Turn *t* may use numbers up to 100,000 *t*. A replica never leads the turn in which it started. If it may have led
the open interval before, it starts above all earlier turns' numbers. Otherwise numbers are consecutive.

The replica must know which turns it may have led. So a leader signs nothing until enough voters have stored that its
turn has begun, and the probe after a start always meets one of them. `model/headers` searches this rule. It holds with a
kept disk even if everyone else lies. With an old disk it needed the usual minority, until the change [below](#an-old-disk-and-a-liar).

The ranges also answer a question that we had patched twice: a liar cannot use up the numbers, since the next turn
always has fresh ones. Round numbers grew to 64 bits for this.

## An old disk and a liar

Among three replicas, those two faults could have the honest one named. It leads with the agents and the liar, loses its
disk, and is then answered by all the replicas, of which the honest other has not heard of the turn. The reverse
works too. The two kinds of set that are enough share only the liar and the forgetful replica itself.

| option | why not |
| --- | --- |
| Always ask the agents. | The model passes, but no pool could restart or refuse while a third of its agents were away. |
| Always ask all the replicas. | Two of three could not restart. |
| Have a quorum of agents echo a probe before leading with them. | Not built. It cures only one of the two orders. |
| Start at a random number after a restart. | Not built. The liar can hide that the replica had reached this interval, so every interval would have to. |
| **Compare each kind of set only with its own kind, and give each its own numbers.** | Chosen. |

It takes no new message: the leader notes the earliest position in which it has seen each voter since its start. The
model now holds with an old disk and one liar of the other two, or three of the other four. The simulator's
`TestLiarCannotFrameAReplicaThatHasLostItsDisk` plays the first order, and failed before. Only the model plays the reverse.

We first meant to stop jumping once the agents had been seen in an earlier interval. But the replicas can refuse
intervals that no agent hears of, so only a saved dispatch shows that the pool has moved on since the start. That rule also made
an older one needless, by which a lock that the probe had found extended the jump to the next interval.

The price is that a replica gives up its turn if the agents were already in it when it first saw them. So a new pool's
replica 1 waits up to a second for the agents before it lets turn 1 begin.

## The agents

| option | why not |
| --- | --- |
| Rely on the replicas to go on from a higher number. | Then the promise would not hold against them. |
| Write each round down. | That is a write by each of 400 agents in the path of every round. We did not measure it. |
| **Mark 16 numbers as used at a time, after the report has left.** | Chosen. The write happens while the agent waits anyway. |

A restarted agent says in its opening report where its block ended, and the leader skips there.

## What we got wrong

- The first version raised the block in memory when it asked for the later write. An agent that lagged could sign the
  next round in that same step, before the write. Reading found it; no seed had.
- The opening's word on where to go on was not held fixed within a life. An agent raised it in each report, was never
  expected to answer anything, and had every interval refused.
- Replicas kept each signer's last 4,096 headers in order of arrival. A liar showed a round, buried it under 4,096 others, and
  then equivocated unnoticed. They are now kept in order of interval and round, and a witness signs no round that has dropped out.
