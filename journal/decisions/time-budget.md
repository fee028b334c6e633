# Whose time is it?

Times are simulated, at 40 ms round trips, unless they are of a recorded run. The tests are in
[`waiting_test.go`](../../internal/lab/sim/waiting_test.go).

## The problem

Recorded runs left three things open. With a 20 s deadline, one agent that never settled and another that withheld its
seal had an interval refused (seed 39). Regions that fell silent together could cost two patiences. And a leader that could reach
no quorum kept its turn for 8 s. Writing them down as tests showed a fourth, which was worse. **With the usual deadline, one agent
that never settled could have an honest region left out,** if that region's link was 1 s slow.

| | before | now |
| --- | --- | --- |
| 20 s deadline: one never settles, one withholds its seal, 5% of messages late | refused | saved, in 24 seeds of 24 |
| seed 39, recorded | refused | saved after 14.3 s, twice |
| one never settles, and an honest one is 1 s slow | the honest one is left out, in 4 of 4 | it is in |
| two regions are cut off, one just after its share of the seal | 10.6 s more | 5.9 s more |
| a region and the leader are cut off in the final round | 6.6 s more | 6.1 s more |
| the leader's links to 3 agents of 7 fail, one way or both, at any step | 8 to 15 s more | under 2 s more |

## Ending the rounds is not hurrying

One moment did two things. It ended the rounds with a central solve, and it cut the slack from 1.25 s to 0.2 s. So the three
or four answers that a central solve needs were always given in a hurry. A slow region could not give them, and at a 20 s deadline
they had 4 s in which to survive a second faulty agent. [Moving that moment forward](turns.md#what-we-got-wrong) helped the second and
hurt the first.

Now the rounds end one patience before the pool hurries: after 31 s of 60, or 7 s of 20. That makes honest pools with a
short deadline disclose their data sooner. To limit that, the leader leaves out the time for which a late agent held the pool up.
We chose the time over a count of rounds, because an agent that is also slow keeps the count low.

The slack had to be tiny only while the number of rounds had no bound. After a central solve it has one. So the hurried slack is a tenth of the
time that is left, which at the usual deadline takes nothing from a 1 s link until 46 s. To keep the bound small, a hurried
leader does not try again for an agent that declines.

## One wait is charged to one party

While an agent withheld its seal, the replicas charged both the agent and the leader. The leader ran out first, the next one made a new
dispatch, and the agent had its slack again. Now a replica stops the leader's clock while it is charging an agent. The agents' allowances
bound that time, so a liar with an accomplice gains nothing that the accomplice could not have wasted under the next leader.

We first excused only the time beyond the slack. An honest leader then lost its turn 0.4 s into the wait for a slow region's seal, and the second
try fell in the hurry. So each turn is also excused one slack of waiting for a seal.

Played again with bids, seed 39 showed two more. A witness had agreed to leave the withholder out, but its own clock was 0.3 s short of the patience when
the dispatch was given up. It then came to lead, and waited for the same agent again. A witness that has agreed now leaves the region out too. And the
leader asked for the regions' data in the very first round without that agent, though the rounds had just led to a dispatch. They now get half a patience first.

## Silence is counted from the last word

A region that had sealed and then vanished owed nothing until the next round, 5 s later. But a waiting agent sends a heartbeat
every 0.4 s, so the replicas knew all along. The rule for a region that was gone before the opening now holds at every step. A replica that
hears no quorum starts that count afresh, or it would drop every agent that reconnects half a second after the others.

## An idle pool

| option | why not |
| --- | --- |
| The leader resigns when it hears no quorum. | Not built by itself. It misses a leader that hears and is not heard, and turns would spin while no quorum is up. |
| A stall of 2 s in place of 8. | Not built. A pool whose rounds really take 2 s would never finish one. |
| **The first leader of an interval to leave the pool idle for 1.5 s goes.** | Chosen. A share that trickles in counts as activity, and a slow pool loses one turn at most. |

We first set 2 s. A deaf leader also starts a round after 2 s without answers, so it never looked idle, and cost 8.2 s. The witnesses hid the fault
too, by carrying each round to the agents after 1 s. They now wait for the change of leader before they do.

## What is left

With a 20 s deadline, an agent that never settles and then falls silent takes the pool into the hurry, and a region that is
1 s slow may then be left out.
