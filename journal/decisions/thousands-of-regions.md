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

## After those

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

## Two designs for the time that was left

**The first removes work that grows with the square of the pool.** These are seconds of processor time at 4,000 regions, from `internal/lab/scale -profile` on a busy machine, where repeats differ by a third.

| work | change | before | after |
| --- | --- | --- | --- |
| all the agents' surveys | One solve gives the shares of 32 branches. Each had been mixed from a column for every port, and scanned alone. The search for bridges stops in the region's neighbourhood. | 49 | 18 |
| a central solve's surveys | A copy opens no brief, so it needs no reach. It has its agent's bits from the region's own trails. | 49 | 0.7 |
| `Screener.doubts`, in a central solve | An index says where two regions' trails meet. | 6.0 | 2.2, in a run that was a quarter quicker throughout |
| opening an interval's briefs, at 1,000 regions in the simulator | A branch with room passes over the regions into which it reaches by under a thousandth. | 0.29 | 0.09 |

The new survey costs no more at 70,000 buses: measuring the patches took 2.2 s in place of 3.1 in 400 regions, and 1.0 either way in 40.

**The second paces what a slow interval brings on itself.** In the simulator, whose processors take no time, each of 1,000 agents has 40 messages in three rounds. So the rest come from waiting, and from the vault. Pools of up to 500 are as they were.

| what fed on the delay | change |
| --- | --- |
| Some writer always found a replica 0.25 s late, and had all 4,000 agents woken to settle its vault. | It waits 2 s. |
| Each witness timed most rounds by a trial, which screens from cold. | It first gives the leader 1.75 s more, unless the solve is central. |
| Each heartbeat drew a step that looks at every agent. | Steps lie four times their least cost apart, if that is over 1 ms. |
| A leader was deposed as silent in most cold intervals and in some others. | It has 2 s. |
| A replica allowed itself 1.2 GB of garbage. | It allows 0.5 GB. |

These are single runs of one grid (`synth --market --switchings 1 --seed 5`), on 32 cores with real processes, 40 ms round trips and a deadline of 120 s. A patch forced the central solve in interval 6.

| seconds | cold | calm | a switching | a shortage | after it | a central solve | a replica by interval 5, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 51.0 | 12.6 | 19.4 | stopped | | | 2.6 by interval 3 |
| the first | 37.0 | 10.4 | 14.0 | 22.2 | 11.7 | 27.2 | 3.3 |
| **both** | **31.9** | **8.7** | **12.0** | **11.8** | **8.0** | **18.5** | **2.1** |

In the shortage the second took each agent's messages from 151 to 102, and the vault's among those from 47 to 15. Its parts were not timed alone.
The last row also has other work on the solver and the screening, and a quieter host, so its gain is not all the second design's.
No region was absent in it, and its first five costs are those of a solve in one process before these changes, to the cent. The judge did not see it.

**The floor.** A real pool of 400 such regions takes 9 ms of processor time for each agent in three rounds, 8.5 more in the replicas and 3 in the drill's proxy. In five rounds the sum is 40 ms.
No one thing is much of that: BLS signing is a ninth of an agent's, and Ed25519 a twelfth of a replica's. For 4,000 it is 2.6 to 5 s of all 32 cores, and the leader's solves come between those.
So the median of 10 s cannot reach 5 on one machine without less work in each round. The interval after the shortage took 178 s of processor time, where ten such pools would take 132 for as many rounds.

| not built | why |
| --- | --- |
| Slower heartbeats | They are a quarter of the messages, but we estimate a twentieth of the time. The patience and the detours would have to slow down with them. |
| A search down the elimination tree in place of each agent's table of reaches | It would be on the way to the seal, and its bound fails beside a capacitor. |

**Still quadratic:** each agent is sent the whole skeleton and stores it, and makes one solve on it for every 32 branches. The agents took about 90 s more in the interval after the cold one, and in that of the switching, than in others.
On its own machine that is 20 ms for each.

## The central solve

It ends in time now, as the table shows, and takes a replica to 3.1 GB. But with any series capacitor in the skeleton, each copy must still solve on the whole to tell which outages are singular.
For ACTIVSg70k in 4,000 regions that took 33 s of processor time, of about 85 in all. So `LongestSolve` adds 25 ns for each bus and each region beyond 400. Such a pool was not drilled.
The sum of the limits then needs 241 s at 80,000 buses in 4,000 regions, and 329 s at the very largest supported size, which is more than a period.

## Wrong guesses

- We first slowed only the probes. Most of the statuses came from the canvass for a lull.
- Comparing a line's shares as integers, to spare the branches, was to halve that part of a survey. It took 9.8 ms in place of 12, on different machines, so it may gain nothing.
- 2,000 agents on four cores still depose one leader after another as silent, and each change adds to the load. That machine is four times as crowded as the benchmark's.
- We expected each agent's bitmaps and sums of keys to matter. Neither showed in a profile of 2,000 agents. Sixteen million cheap steps take a fraction of a second, and only work for each branch and each region counted.
