# Synthetic workloads: rate the lines last

## The problem

Tests need grids of any size that are feasible in every interval and yet congested. Those pull in
opposite directions. Asking the optimiser whether a grid is feasible would be circular, and too slow
for 1,000 intervals.

## The options

All of them lay out the network, loads and offers first, and rate each line above the most that it
carries under a *pro rata* dispatch, in which every unit runs at the same fraction of its range. That
makes every interval feasible. They differ in how they make lines bind. The *merit order* is the
cheapest dispatch if lines had no limits.

Binding lines in one interval, by `tieline solve`; seeds 1, 2 and 3, or 1 alone for the largest:

| ratings | 2,000 buses | 9,000 buses | 80,000 buses |
| --- | --- | --- | --- |
| 1.1 to 1.8 times the pro rata flow, over a floor ([patch](synth/pro-rata-only.patch)) | 1, 3, 0 | 11, 7, 8 | 93 |
| the same, but of the merit order's flow too ([patch](synth/no-bottlenecks.patch)) | 0, 0, 0 | 0, 0, 0 | 0 |
| that, and bottlenecks where the merit order pushes hardest ([patch](synth/top-only.patch)) | 11, 8, 15 | 31, 40, 41 | 40 |
| **that, but bottlenecks drawn from the top third** | 18, 15, 20 | 62, 59, 63 | 107 |

A bottleneck is rated between the pro rata flow and the merit order's. Half are ties, and half are
inside regions. The first option leaves congestion to chance, and small grids with almost none. The
third gets fewer binding lines from the same number of bottlenecks, presumably because the hardest
pushed lie in series and hide each other.

## What was measured

- **Time**, in memory, on a busy 32-core machine (`go test ./internal/offline/synth -bench .`): 0.2 s for 9,000
  buses and 12 intervals, 0.7 s for 1,000 intervals, and 2.2 s for 80,000 buses in 4,000 regions.
- **Size.** A bus's load is restated only when it has drifted by its own margin of up to 3%. So 1,000
  intervals of 9,000 buses take 859,000 lines, 14 MB in all, where restating every load would take
  4.8 million. `tieline solve` saved all 1,000, in at most 15 rounds.
- **A long run is less congested**, since a rating must carry the pro rata flow at the day's peak: at six
  moments of that run, 10 to 15 ties and 25 to 28 inner lines bound, against 58 to 61 in all for 5 intervals.
- **An absent region.** Feasibility with a region held at its last outputs is not guaranteed, only
  likely. Holding each region in turn, in each interval, over 1 to 10 seeds:

  | buses, regions | 30, 4 | 100, 4 | 300, 8 | 2,000, 40 | 9,000, 40 | 9,000, 400 |
  | --- | --- | --- | --- | --- | --- | --- |
  | infeasible | 19 of 200 | 1 of 200 | 1 of 400 | 0 of 800 | 0 of 360 | 0 of 400 |

## The partitioner

`--regions N` and the synthetic borders share one recursive multilevel bisection, which keeps every
region connected. Against the public workloads' METIS partitions:

| grid, regions | ties: METIS | ours | region sizes: METIS | ours |
| --- | --- | --- | --- | --- |
| 2,000 buses, 40 | 394 | 334 | 45 to 55 | 44 to 56 |
| 10,000 buses, 40 | 553 | 476 | 227 to 275 | 231 to 269 |
| 10,000 buses, 400 | 2,149 | 1,971 | 15 to 33 | 6 to 44 |

It cuts fewer lines, and balances small regions less well. The last took under 0.2 s.

## What is not realistic

No branch is ever switched, so that faults can be added to any interval. Ratings follow the run, so
the same seed with more intervals gives the same network but other ratings and units. The grids are
also easier than `goc10000-400-congested`, which has five times the binding lines.
