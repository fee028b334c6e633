# What each fault adds to an interval

**The problem.** Every row of the table of faults missed its limit. We traced each in the simulator, at 40 ms round trips, and in drills of 40 agents and 2,000 buses on three cores.

| fault | added in the simulator | now | why it stays |
| --- | --- | --- | --- |
| a leader dies while it sends a round | 0.32 s | 0.08 | the view change and the handshake |
| the next leader is cut off, over twelve rounds | 0.26 s | 0.06 | it takes 0.25 s to miss a heartbeat |
| any other replica is away | 0 | 0 | |
| a region is 500 ms late | 1.46 s | 1.46 | its opening, its result and its share of the seal come one after another |
| a region stays down | 1.74 s in all | 0.1 less | 1.5 s of waiting, the signatures, and the confirming round |

## What changed

- **A new leader gave a whole grace to a round that a dead one had half sent.** Once that leader has hung up, the grace now ends when every agent is in the new turn. In a drill the next round came 0.07 s after the view change, where it was 0.27.
  A liar can hang up on purpose, with a lie still on its way. But it could always skip the grace, by sending everyone the true header first.
- **The second witness waited a second before it made certificates,** and until then each went by the leader. It now begins after 0.25 s and the slack.
- **A new leader [repeats a closing round](../bugs/consensus/long-jobs-and-a-deserter.md)** without a solve or a check.

## A silent region: the dispatch is sealed during the wait

At 400 agents and 9,000 buses, the final round and its audit took 0.36 to 0.47 s after the wait. The dispatch could not go out sooner, since the leader's header and one lying witness are a majority.
Now an agent signs for a dispatch that leaves a region out only once the leader has vouched for it too. So the leader [sends it at once](../../internal/protocol/replica/overlap.go), and holds back only that word.
A region that returns meanwhile leaves a seal with no certificate, which binds nobody. No signed byte, signer's rule or model changed: an agent only signs less.

| seconds on 32 quiet cores, one run, the largest region | before | after | limit |
| --- | --- | --- | --- |
| it falls silent | 5.58 | 5.27 | 5.5 |
| it stays down | 2.04, 2.19 | 1.76, 1.73 | 2.0 |

What is left is the opening (0.06 s), the round trip for the signatures (0.07), and committing and reading (0.12).

| option | why not |
| --- | --- |
| Let any majority of vouches do. | Honest witnesses agree at 80% of the patience, so two of them would cut it to 4 s. |
| Mark such a header as early. | Every verifier would have to learn the mark. |
| Certify early, and hold back only the leader's receipt. | A lying witness could make the lock, which every leader must then carry. |
| Send every dispatch early. | Regions that return one by one would draw an audit each. So a turn has one early dispatch, and none with a long audit or a copy of over 130 kB. |
| Draw small absent regions by chance, as large ones are. | It saves about 0.065 s, but the audit of a single small region would no longer be certain. |

Our first version compared who was missing with the leader's own list, which follows a return. So the leader took the dispatch up again, and was deposed for it.
The old test of a returning region passed all the same, since it counted no turns. `TestARegionsReturnCostsNoLeaderItsTurnWheneverItComes` does.

## A late region: we miss the limit of 2.2 s

This is an interval of three rounds at 400 agents, in which the largest region is 0.5 s late. No grace is spent on it, and its answers to the two updates overlap.

| its opening comes | the updates leave | its answers come | the dispatch leaves | its seal comes | read |
| --- | --- | --- | --- | --- | --- |
| 0.54 s | 0.56, 0.72 | 1.17, 1.35 | 1.42 | 1.98 | 2.08 |

Five such intervals took 1.96 to 2.13 s. **The floor is 1.73 s:** three of its answers, each of which needs the one before, and 0.23 s of wire.
But in about one interval of ten, the round that should have closed leaves something to add. The straggler must then answer a fourth time, and that floor is **2.31 s** with no computing at all. The row is the slowest of 30, so it meets such an interval.

We tried three designs, on two grids of 48 agents and 1,200 buses with their tight hours, and another straggler in each of 22 intervals.

| | mean | slowest | over 2.2 s |
| --- | --- | --- | --- |
| as it is | 2.07 | 2.60 | 6 |
| [Run rounds without a region whose opening is late](fault-rows/rounds-before-the-opening.patch). | 1.99 | 2.62 | 2 |
| That, and every offer within $20/MWh is bid at once. | 2.04 | 2.76 | 4 |
| [Send a straggler its copy first](fault-rows/stragglers-first.patch): eleven intervals on thin lines, against 2.19 and 2.68 s | 2.19 | 2.65 | |

The first hides the others' rounds in the first wait. An earlier try had gained nothing. This one too lost 0.55 s when an update crossed with the late opening, until witnesses let that pass.
We left it out: it spares no fourth answer, and lets any agent have rounds run at other prices by opening 0.1 s late.
To spare an answer, the straggler would have to seal along with its result. But the digest depends on every region's list of outages, and its brief on its own flows.

## A replica away

We had read the table as 0.2 s for it. But that row is the slowest of its intervals, and each round takes about 0.17 s. These are the same six intervals of 400 agents, on 32 quiet cores.

| | calm | a witness cut off | killed |
| --- | --- | --- | --- |
| mean seconds | 0.607 | 0.629 | 0.609 |
| the same, in a noisier run of the commit before | 0.689 | 0.677 | 0.722 |
| the agents' processor seconds in each whole run | 39; 53 | 47; 54 | 55; 66 |

So it costs 0.03 s at most. The vault's settling and the dialling of a dead address add work, which would show on a busy machine.
