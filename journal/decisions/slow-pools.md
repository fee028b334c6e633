# A slow pool is not a bad leader

Times are simulated unless they are of a drill. The tests are in [`slow_test.go`](../../internal/lab/sim/slow_test.go).

## The problem

In a drill of 8,000 agents, an honest leader was deposed 1.5 s into a solve of about 4 s, and its successor had to repeat the solve.
On an overloaded machine the same pool signed off its leaders 60 times in two minutes and settled nothing.

| | before | now |
| --- | --- | --- |
| a 5 s solve after slow answers, or on a slower machine than the witnesses' | 1 change of leader | none |
| three solves and three checks of 5 s each, with three replicas; with five | 3 changes; 5 | none |
| whoever leads is paused for 1.5 s in every 2.5, and each job takes 1 s | 20 changes, 52 s | 3 changes, 14 s; with five replicas 5, 19 s |
| the agents of a new pool connect late, and reach replica 1 last | it resigns | it leads |

## A replica says when it is at work

A witness timed the leader by running the same solve, once after each certified round, starting a second after the certificate. If the answers
were slow, it solved old reports and learnt nothing. Writing the tests showed a second fault: nothing excused the leader on its own watch
while the witnesses checked, so it resigned.

| option | why not |
| --- | --- |
| Try again whenever a report comes. | Not built. One agent could keep the witnesses solving, and so stop the leader's clock. |
| Allow every solve as long as the interval's longest so far. | Not built. A liar would get that time free in every round. |
| Take the leader's word, and stop its clock. | Not built. A liar would never go. |
| **Take its word only that the pool is not idle, and start the trial then.** | Chosen. |

The rule about an idle pool exists to replace an honest leader with broken links quickly. It never bound a liar, who can look busy by running
rounds. So a claim may switch it off, while the 8 s and the share of the deadline still rest only on what a replica has measured itself.

## When changing the leader does not help

Once every replica has lost a turn in an interval, a leader may be silent for 4 s in place of 1. That too gives a liar nothing.
We left the 8 s and the shares alone, since they are what bounds a liar. So a pool whose rounds take longer than those, in time that no
trial excuses, still changes leaders and has the interval refused.

## A new pool

Replica 1 may lead turn 1 only if it has seen the agents in turn 0. The others waited a second for that, counted from their own start, and
thousands of agents take longer to connect. The second now counts from when they have seen the agents themselves. If replica 1 is slower
still, it resigns as before, which costs one handover.

## The audit in one round trip

An agent asked each replica for one absent region at a time. With 13 of 43 regions absent and one agent 1 s slow, the interval took 9.08 s.
Asking for them together, it takes 7.24 s. Each request is for at most about 37 kB, or one region, so large regions go one at a time as before.
