# Fewer rounds, and when a round is worth sending

## The problem

At 40 ms round trips a round costs about 90 ms, and the arithmetic a few. So time is rounds, and with
a straggler it is how often we wait for it. The figures here are from the test pool in
`internal/power/admm/pool_test.go`, which counts ticks of one round each and has no network.

## The slopes

The prototype lets a slope change tenfold a round, whatever happened. We split that into separate
factors and searched over 17 constants on ten workloads, three of them with all costs made flat. What
held up: change a slope fast (150 times) if its generator was at a limit, less (20) if it was marginal,
and slowly (8) back towards neutral; and let Eps start lower and fall faster.

| six public workloads and six synthetic seeds | cold, mean | warm, mean | warm, worst |
| --- | --- | --- | --- |
| the prototype's constants | 14.2 | 10.7 | 18 |
| ours | 12.2 | 7.9 | 15 |

Five of those seeds and the random grids were not in the search; on the random grids the mean fell
from 8.2 to 7.1. Watching lines from 70% loading instead of 90%, or only once overloaded, made no
difference. With all costs flat, the congested 10,000-bus grid takes 35 rounds cold and 13 to 18 warm
(23 cold since [real-grids.md](real-grids.md)).

## Stragglers

Rounds go on with each region's newest report while any fresh report is unsettled. The straggler here
is the region with the most marginal generators. "Share" makes 2.5% of all answers late, on links that
keep their order. Mean ticks for a warm interval on four workloads, with the worst in brackets, by how
many rounds the leader may run ahead of the slowest answer:

| lead | straggler, 6 ticks late | share, 6 | straggler, 25 | share, 25 |
| --- | --- | --- | --- | --- |
| 1 (wait for all) | 66 (105) | 57 (105) | 246 (390) | 206 (390) |
| 2 | 44 (91) | 35 (77) | 162 (338) | 127 (286) |
| 4 | 36 (64) | 24 (36) | 131 (235) | 86 (131) |
| **8** | 35 (71) | 24 (35) | 122 (261) | 76 (110) |
| no bound | 35 (71) | 24 (35) | two runs passed 200 rounds | 77 (115) |

Six ticks is 500 ms at 90 ms a round, and 25 is the same at 20 ms. A lead of 8 loses nothing on a wide
network, and on a fast one does not spend hundreds of rounds. The 71 ticks (6.4 s) are on 40 regions;
the worst on 400 regions was 42 (3.8 s), and 46 for the share.

A wrong guess: that a straggler should take its slopes on from its newest state, not from the one that
the update was based on. With the prototype's constants its typical interval went from 53 ticks to 57,
and one run did not finish.

## Stopping, and the closing hint

The prototype stops on a sum of all regions' mismatches. We stop when each region by itself is within
1e-6 MW, because each must later accept the dispatch by itself, and tolerances add up.

Regions attach their results to a report, so that closing takes no extra exchange, but only once the
mean energy has fallen to 1e-3. That is 3.4 rounds of a warm interval. It cost no round in 55 clean
warm intervals, and one in 55 with each kind of lateness. A region can hold back the hint only by being
seen not to settle. We later [lowered the threshold](sending-once.md#results-in-fewer-rounds) to 1e-6.
