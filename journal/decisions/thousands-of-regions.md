# 80,000 buses, and thousands of regions

80,000 buses in 4,000 regions ended no interval. We expected the mathematics to be quadratic. In fact the pool drowned in its own repeats, and had not even become ready.

## What was in the way

Each was found by counting messages by kind, and profiling every process, at 1,000, 2,000 and 4,000 regions.

| cause | change | what showed |
| --- | --- | --- |
| Each agent that starts begins a probe. A replica asked every agent to echo the newest, up to ten times a second, and answered each waiting agent seven times a second. The echoes queued behind those. | `limits.Paced` adds the time to send to all, in pools of over 500. | 2,000 agents on four cores were sent 39,000 statuses a second and never became ready. Then 15,000, and ready in 75 s. |
| A replica's loop stepped after 5 ms of input. A step looks at every agent and may wait for the disk, so its input fell behind. Each stale status drew the view change again. | A batch may take four times the last step, up to 0.1 s. | View changes sent in the cold interval fell from 673,000 to 10,000. The next two rows were in the same run. |
| Once the pool hurried, every update brought the whole skeleton, encoded afresh. | An update leaves out what is waiting for the window. | 3.2 GB of updates became 24 MB. |
| The surveyor looked at every agent in every step. | It looks once in a tick, or at the one report that it lacked. | It was a third of the loop's time at 1,000 regions. |
| Every agent decoded and factored the skeleton, and its survey made tens of megabytes of garbage. | [It is packed, and shared in a process](skeleton.md#packing-it). Surveys take turns with one set of lists. | Not run without. We estimate that 4,000 factors would take 100 GB. |
| The drill carried the replicas' links in one process with 6,500 others. | A proxy has at most 500 agents. | Not measured alone. |

## Where it stands

Seconds on 32 quiet cores, with real processes and 40 ms round trips, under a profiler. Each run is a new grid with one cold interval and five warm ones, with a tight hour and a switching. All were saved.
The last row's answers were judged right by their KKT conditions, and the others were not judged.

| | cold | warm | median | a replica, GB |
| --- | --- | --- | --- | --- |
| 400 regions: the limits | 10 | 5 | 2.5 | 2 |
| before | 13.9 | up to 15.3 | 10.4 | 1.4 |
| one grid | 7.3 | 2.3, 4.2, 7.8, 5.1, 3.0 | 4.2 | 1.5 |
| another, once the barrier took crowded auctions | 9.0 | 2.6, 4.9, 12.1, 5.4, 2.7 | 4.9 | 2.2 |
| 4,000 regions: the limits | 40 | 12 | 5 | 2 |
| with a deadline of 120 s | 41.0 | 9.8, 15.1, 23.4, 11.9, 7.6 | 11.9 | 3.9 |
| another grid, with no profiler | 42.4 | 12.8, 15.0, 13.2, 9.2, 9.2 | 12.8 | 3.1 |

The auction and the replica's handling of reports changed at the same time, so the gain at 400 regions is not all from this work. What is left there is the auction in a shortage:
13 of the leader's 14 s in one process on four cores. A calm interval's mathematics takes 1.0 s on those.

At 4,000 regions a deadline of 60 s has the pool hurry at 20 s, before its first round is certified. So the benchmark's deadline is 120 s.

**The floors at 4,000 regions.** Cold, 3.7 GB of skeletons take 10 s on three lines, and the agents' surveys 105 s of processor time. A calm interval takes 104 s of it in the agents and 73 in the replicas, for half a million messages.
That is 5.5 s of this machine, before the proxies. So the warm limit needs fewer messages or more machines, whatever the solver does. No second design was built.

**Still quadratic:** `Screener.doubts` compares every two regions, for 3 to 8 s of a replica's processor time in an interval. The trails take 400 MB. Each agent's survey solves on the whole skeleton, for 26 ms.
A central solve makes all those surveys again, in 70 s and 1.9 GB, and none ended in time. So one agent that forces one can have an interval of such a pool refused.

## Wrong guesses

- We first slowed only the probes. Most of the statuses came from the canvass for a lull.
- Comparing a line's shares as integers, to spare the branches, was to halve that part of a survey. It took 9.8 ms in place of 12, on different machines, so it may gain nothing.
- 2,000 agents on four cores still depose one leader after another as silent, and each change adds to the load. That machine is four times as crowded as the benchmark's.
