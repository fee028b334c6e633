# What formats 1 to 4 took

The last section has [formats 3 and 4](#formats-3-and-4). The rest was docs/performance.md before format 3 was timed. Its groups of `bench/run` are those of `4f5ed9e8`.

## What the cures cost

Format 2 buys correctness with time. We timed it alternately against `582b9f50`, three times each, on one grid of 400 agents with the whole market and N-1.
The first five rows are of `7ad762fa`, and the rest of `569bd75e`, which has the same program. Each figure is a median in seconds, with its range. These answers were not judged.

| the interval | n | `582b9f50` | format 2 |
| --- | --- | --- | --- |
| clean | 12 | 1.11 (0.78 to 1.98) | 1.06 (0.84 to 1.20) |
| cold | 3 | 4.67 (3.28 to 23.06) | 3.29 (3.09 to 3.57) |
| a region falls silent | 3 | 6.43 (6.26 to 6.44) | 6.64 (6.56 to 6.67) |
| **that region stays down** | 9 | 1.62 (1.40 to 1.80) | **6.34** (6.04 to 6.47) |
| **a shortage of 800 to 3,900 MW** | 9 | 1.14 (1.02 to 1.29) | **6.34** (4.84 to 31.28) |
| a lying leader | 3 | 1.14 (1.13 to 1.20) | 1.20 (1.14 to 1.28) |
| a straggler, 500 ms late | 3 | 2.45 (2.38 to 2.45) | 2.43 (2.37 to 2.49) |
| such a shortage, and a lying leader | 3 | 1.33 (1.21 to 1.36) | 7.71 (7.54 to 7.88) |
| such a shortage, and a straggler | 3 | 2.83 (2.69 to 2.85) | 8.50 (8.42 to 8.80) |
| such a shortage, a lying leader, a straggler and a silent region | 3 | 8.13 (8.10 to 8.18) | 13.85 (13.66 to 13.85) |

A region that is down now has [the whole patience](../bugs/consensus/half-second-wait.md) in every interval. A large shared shortage now [ends in the central solve](../bugs/market/widened-allowance.md), which also shows the replicas all the regions' data.
Other tenants took the host's processors during the first run of each program. That gave the cold 23.06 s, and two shortages of 27.93 and 31.28 s; the other seven shortages took at most 7.65 s.
So a tight hour has much less room for a slow machine than it had.

To repeat this, make the workload with `tieline synth --market --regions 400 --buses 9000 --intervals 12 --seed 6101`, and play it with `tieline drill`. Its intervals 6 to 8 have those shortages.
In its `scenario.json` we set round trips of 40 ms for agents and 20 ms for replicas, with 5 ms of jitter, and cut region 7 off from interval 9 on. For the last five rows the faults were in intervals 2, 4, 6, 7 and 8.

We timed the final program in the same way, at `c8d5d084`, with that workload and its region cut off, and a replica down in intervals 4 and 5. All the cures together add about half to the messages of a clean interval, and a tenth to its time.

| the interval | n | `582b9f50` | `c8d5d084` |
| --- | --- | --- | --- |
| clean | 6 | 0.93 (0.77 to 1.05) | 1.01 (0.91 to 1.11) |
| cold | 3 | 4.20 (3.16 to 4.33) | 3.43 (3.32 to 3.45) |
| a replica is down | 6 | 1.03 (0.93 to 1.12) | 1.16 (1.06 to 1.23) |
| a region falls silent | 3 | 6.30 (6.21 to 6.42) | 6.77 (6.71 to 6.79) |
| that region stays down | 9 | 1.62 (1.37 to 1.80) | 6.35 (6.05 to 6.59) |
| a shortage of 800 to 3,900 MW | 9 | 1.15 (0.99 to 1.22) | 6.32 (5.15 to 8.24) |

## The earlier figures

**All that follows was measured in format 1,** before those cures, and has not been measured again.
Misses are in bold. Times are in seconds and of warm intervals, unless it says otherwise, and n counts the intervals. The samples are small, so a longer run would find slower ones.
[bench/README.md](../../bench/README.md) defines each measure. The outside judge passed every answer of `9682eae` and `4f6aee6` below.

## The whole market

At `9682eae`, on fresh grids of `synth --market`. Nearly half of the clean intervals are in a tight hour, with load unserved.

| | limit | measured | n |
| --- | --- | --- | --- |
| 400 agents: the median; the slowest | 0.8; 1.2 at the slowest 1% of 300 | **0.95**; **1.29** | 90 |
| 40 agents: the median; the slowest | none; 0.9 at the slowest 1% | 0.97; **1.69** | 60 |
| cold, the slowest with 400 agents; with 40 | | 3.25; 2.49 | 3; 2 |
| a lie: the slowest (the median) | 1.7 | **2.02** (1.43) | 10 |
| a straggler, which is a region that answers 500 ms late | 3 | **3.33** (2.75) | 10 |
| a region that falls silent | 6.5 | **6.68** (6.24) | 10 |

The median interval has four rounds with the final one, where 0.8 s would need three. Each adds about 0.2 s, half of it on the wire, and a straggler adds its delay to each.
[market-rounds.md](market-rounds.md) says what the rounds are for, and has slower runs: 1.08 at the median and 1.52 at worst, of 87 at `97ae153`.
We have not traced the slowest intervals above, nor why 40 agents are no quicker than 400.

`goc10000-400-market` has 400 agents, 10,000 buses and every contingency. At `9682eae`:

| | limit | measured | n |
| --- | --- | --- | --- |
| the median; the slowest | 1.5; 4 | 1.11; 2.46 | 7 |
| cold | | 4.18 | 1 |
| a pool's very first interval, with agents on 10 Mbit/s and replicas on 100 | 20 | 9.93 | 1 |
| a replica's peak memory; the largest agent's | 500 MB; 100 MB | 483; 57 | 3 runs; 1 |

On a busy host, `5d3abe2` took 1.34 and 2.94 for the first row, and 1.64 and 3.85 with a process for each agent in place of ten to a process.

## Separate machines

[loss.md](loss.md) has the runs and the floors. The first two rows were judged, and only four intervals of the last.

| | limit | measured | n | commit |
| --- | --- | --- | --- | --- |
| three sites, the whole market, 0.1% loss: the median (the slowest) | 1.2 | **1.61** (2.38) | 48 | `97ae153` |
| the same at 1% loss | 1.6 | **2.33** (2.93) | 31 | `97ae153` |
| 4,000 agents without N-1: the median; the slowest; cold | 3; 10; 8 | **5.3**; **19.7**; **9.7 to 13.5** | 27; 27; 3 | `a31eb51`, `d25a0fd` |

Over those sites the wire alone takes about 1 s for three rounds, and each step waits for the agent that lost a packet. At 4,000 agents the leader's solves take up to 13 s, and the rest 2.3 or more.

## Faults without the market

400 agents and 9,000 buses: the slowest interval, with the median in brackets. The last column is the worst of the earlier runs, at `5d3abe2` or `e18fe54`.
Their misses came while the host was busy, so there is little margin.

| | limit | `9682eae`, n = 7 | earlier, n = 17 |
| --- | --- | --- | --- |
| a lie | 1.3 | 1.04 (0.86) | **1.46** |
| the leader killed | 1.3 | 0.78 (0.75) | **1.31** |
| the leader silent | 2.2 | 2.02 (1.74) | **3.42** |
| a straggler | 2.3 | 2.24 (1.98) | **2.69** |
| a region that falls silent | 6.3 | 5.89 (5.74) | 6.12 |

Hostile parties are timed in the simulator, which has its own referee in place of the judge, at a deadline of 60 s. Each commit is the one that recorded the figure.

| the longest interval, simulated | limit | measured | commit |
| --- | --- | --- | --- |
| [any hostile agent](last-call.md) among seven, under bids; with a hostile leader too | 20; 35 | **20.02**; 26.7 | `52933ea` |
| the same agent beside an honest region 1 s slow; under ADMM rounds | | 30.2; 28.4 | `52933ea` |
| a large region [floods the pool with priced pairs](floods.md), on 1 Mbit/s; it then falls silent (one run each) | | 20.8; 31 | `16c3d6b`; `eee0172` |

A hostile agent may use an honest slow region's allowed delay for each of its answers, and then its allowance.

## Thin links and large pools

Agents have 10 Mbit/s and replicas 100, except in `goc10000-40-thin`, where they have 1.5 and 20. Each figure is the worst of its run.

| | limit | `9682eae` | n |
| --- | --- | --- | --- |
| `goc10000-400-thin`: clean; regions fall silent; a third are still gone | 4; 10; 5 | 1.12; 6.42; 2.01 | 5; 3; 1 |
| bytes with a third absent, over a clean interval's | 2 times | **2.42** | 2 |
| a replica's peak memory | 500 MB | 204 | 1 run |
| `goc10000-40-thin`: any interval; one agent's peak memory | 12; 60 MB | 7.62; 42 | 6; 1 run |
| a region of up to 1,576 of the 9,000 buses is cut off (the median) | 7.5 | **7.86** (6.52) | 3 |
| its bytes, over a clean interval's | 3 times | **6.43** (4.23) | 3 |
| a replica's peak memory | 300 MB | 249 | 3 runs |

The extra bytes are mostly [audits](audits.md): about 23 agents fetch each absent region's stand-in, so that a false one escapes once in a million.
We have not traced the 7.86 s. On other grids, with regions of about 1,200 buses, `5d3abe2` took at most 6.89 s and **4.91** times the bytes.

## Against older builds

Each pair took turns three times on the same inputs, without the market. The older builds' answers were not judged. These are the medians of 12 clean intervals (7 in the last row) on each of three grids.
Their limit is 0.55, and the slowest's is 0.8. The one miss came in the turn in which `bf4a116` too was slowest, so we suspect the host.

| older | its medians | newer | its medians | the slowest, older; newer | rounds at the median |
| --- | --- | --- | --- | --- | --- |
| `2c36cc6`, before unique prices and N-1 | 0.61, 0.60, 0.60 | `4f6aee6` | 0.50, 0.51, 0.51 | 0.77; 0.67 | 3; 2 |
| `ae05232`, before the packages were split | 0.59, 0.63, 0.58 | `9682eae` | 0.50, 0.49, 0.47 | 0.83; 0.74 | 3; 2 |
| `bf4a116`, our first working version | 1.02, 1.24, 1.11 | `9682eae` | 0.49, **0.59**, 0.49 | 1.36; 0.69 | 7; 2 |

The public workloads should take at most 5% longer than at `2c36cc6`. These are the sums of their two to five warm intervals. Those with faults or 150 rounds were not compared.

| | `2c36cc6` | `4f6aee6` | change in the median | rounds |
| --- | --- | --- | --- | --- |
| `goc10000-400-wan` | 3.27, 3.26, 3.14 | 3.10, 2.92, 3.08 | -6% | 17; 14 |
| `goc10000-400-congested` | 3.97, 3.90, 3.65 | 3.82, 3.77, 3.77 | -3% | 19; 17 |
| `goc10000-400`; this and the rest have no added delay | 1.70, 1.65, 1.47 | 1.88, 1.88, 2.05 | **+14%** | 17; 14 |
| `goc10000-40` | 0.52, 0.49, 0.49 | 0.54, 0.61, 0.59 | **+18%** | 17; 14 |
| `goc2000-40` | 0.36, 0.34, 0.32 | 0.34, 0.33, 0.35 | 0% | 15; 11 |
| `goc2000-40-congested` | 0.33, 0.38, 0.31 | 0.38, 0.37, 0.41 | **+14%** | 14; 13 |
| `ieee118-4` | 0.09, 0.09, 0.09 | 0.10, 0.09, 0.10 | +2% | 7; 7 |

With no delay, fewer rounds do not pay for the added work. [The profiles](resting.md#the-leaders-loop) show no one cause: one more sync, the exact checks of the final round, and bounds on every message.

## Not measured again

The first four rows were not judged, and give the commit that recorded them. The rest are from builds before unique prices and N-1.

| | limit | measured | commit |
| --- | --- | --- | --- |
| the leader's processor time in five minutes, [mostly threads that wake for heartbeats](resting.md) | 5 | **18** | `1b63c4b` |
| a round's signatures, on virtual cores that wake slowly | 5 ms | **18**; **22** without tables that we have since taken out | `1b63c4b` |
| plain ADMM held to 200 rounds, of which the wire is 18 s | 23 | **27.1**, with those tables | `1b63c4b` |
| [PGLib's intervals](market-rounds.md#pglibs-refusals) against `bfefb97`, with no cluster | no slower | none of 546 saved is slower; **30 of 35 refusals are**, by up to 1.85 times, as an auction costs more than an ADMM round | `a31eb51` |
| 1% of messages 500 ms late; a region gone beforehand | 1.5; 1 | 1.18; 0.86 | `c532cb0` |
| 4,000 agents and 80,000 buses, warm; cold | 2.5; 8 | **3.64**; **8.21** (9.08 at `3ab7254`); they share 32 cores | `c532cb0` |
| a replica's and an agent's memory among 4,000 | 2 GB; 60 MB | 967 MB; 47 MB | `3ab7254` |
| [8,000 agents on 36 machines](many-machines.md), cold; warm | 30 | 22.3; 3.7 | `a03e7e4` |
| memory over 1,000 intervals, a replica's; an agent's | flat | flat, at most 240 MB; 41 MB | `56e39c4` |
| reads among 736,000 dispatches, the slowest 1% | 20 ms | 4.7; **32** on an overloaded machine | `56e39c4` |

Compiled central solvers, which are given every offer and sign nothing, beat `tieline solve` at `bfefb97` in nine of ten comparisons, by up to
7 times. Tieline's case is that nobody has to trust such a solver, not that it is quicker.

## Machine and commands

A virtual machine with 32 AMD EPYC cores that ran nothing else, on a host with other tenants. All parties are real processes on it, and a proxy adds the delay.

| against | `bench/run`, with its `--samples` and `--seed` |
| --- | --- |
| `2c36cc6` | `compare public` 12, seeds 5101 to 5103 |
| `ae05232` | `compare` 12, seeds 5201 to 5203 |
| `bf4a116` | `compare` 7, seeds 5301 to 5303 |
| the limits | `secure`; `market-40` 60, 5201; `market` 90, 5202; `market-lie market-straggler market-cut` 10, 5203 |
| | `lie kill silent straggler` 7, 5301; `cut thin` 7, 5302; `uneven` 1, 5303 |

## Formats 3 and 4

This was docs/performance.md, whole, before format 5 was timed on [the hard days](hard-days.md).

`synth --market` or a published grid, with N-1, real processes and 40 ms round trips. Times are in seconds, from an interval's opening until a client has verified its dispatch.
**Misses are in bold.** Every answer was judged right, and the build is `68d00bf6`, unless the text says otherwise. Where the sample, n, is small, a longer run would find slower intervals.

### Speed

400 agents and 9,000 buses. The two programs took turns, three times, and a range is over those runs. Over two fifths of the warm intervals have a shortage.
Format 2 played only 12 warm intervals in each run, and one grid's faults.

| | limit | format 3 | n | format 2 |
| --- | --- | --- | --- | --- |
| warm: the median | 0.65 | **0.69** (0.65 to 0.75) | 300 | 1.20 to 1.50 |
| warm: the slowest 1%, which is the third slowest | 1.0 | 0.99; the slowest 1.16 | 300 | 5.32 to 7.35 |
| the same with 40 agents | 1.0 | 0.91; the slowest 0.97 | 300 | |
| cold: the slowest | 1.8 | **2.02** (1.67 to 2.02) | 24 | 3.25 to 4.55 |
| processor time for an interval, over all parties: the median | 5 | **8.2 to 9.9** | 288 | 10.4 to 12.8 |
| a replica's memory, MB | 400 | 356 | 12 | 882 to 926 |

With a fault, at `606a6fea`. Some of these intervals have a shortage too.

| | limit | the slowest | median | n | format 2 |
| --- | --- | --- | --- | --- | --- |
| a lying leader | 1.2 | **1.37** | 1.00 to 1.03 | 30 | 1.02 to 1.32 |
| a killed leader | 1.2 | **1.22** | 0.90 to 0.99 | 30 | 1.04 to 1.24 |
| a replica away | 1.0 | **1.09** | 0.76 to 0.86 | 60 | 1.42 to 1.94 |
| a region 500 ms late | 2.2 | **2.96** | 2.19 to 2.29 | 30 | 3.46 to 3.70 |
| a region falls silent | 5.5 | 5.33 | 5.24 | 30 | 6.09 to 6.29 |
| it stays down | 2.0 | 1.79 | 1.72 | 30 | 6.22 to 6.32 |
| a shortage with a lie, a late region and a silent one | 7 | 5.99 | 5.26 | 30 | 12.2 to 13.9 |

These are of one grid each:

| | limit | measured | n |
| --- | --- | --- | --- |
| agents on 10 Mbit/s and replicas on 100, with no loss: the median | 1.1 | **1.12** | 5 |
| links, named contingencies, lost units, reserves and losses, over none of them: the median | 1.4 | 1.34 | 8 |
| the same at 70,000 buses | 1.4 | 1.30 (**1.63** on another grid, not judged) | 8 |
| at `408bb2c3`, as are the rest: everything on two cores, warm; cold | 20 | 4.2; 9.6 | 1; 1 |
| a round's signatures ([the trace](critical-path.md)) | 5 ms | **21.5** | 5 |
| the leader's bytes out in three rounds | 3.5 MB | 3.46 | 4 |
| the mathematics of a warm interval, over HiGHS's time, not judged | 1 | **1.83** | 3 |

With no market, which the first version `bf4a116` can play, the median of ten warm intervals is 0.45 to 0.47, against its 1.06 to 1.16. Cold, it is 1.05 to 1.21 against 1.98 to 2.22.

A calm interval of three rounds takes about 0.65 s, of which half is on the wire. The rest is the leader's solves, and sending, checking and signing.
HiGHS is given every offer and signs nothing. Tieline's case is that nobody has to trust such a solver, not that it is quicker.

### Format 4

The other figures on this page are format 3's. Here `tieline drill` played eight intervals of `goc10000-400-market`, with 400 agents on 32 cores. The two programs took turns, four times. These runs were not judged.

| | `55123b86` | `50558c0e` |
| --- | --- | --- |
| warm: the median | 0.83 (0.82 to 0.84) | 0.87 (0.83 to 0.89) |
| warm: the slowest | 1.00 to 1.61 | 1.28 to 1.47 |
| cold | 1.60 to 1.92, in 7 rounds | 2.16 to 2.32, in 10 rounds |
| processor time for the whole drill | 148 (142 to 158) | 169 (165 to 171) |

### Scale

Each row is one run: a cold interval and four to seven warm ones, with a switching and a shortage, judged by their KKT conditions. The limits are in brackets.

| | warm median | slowest warm | cold | a replica, MB (2,000) | agents' process, MB (1,000) |
| --- | --- | --- | --- | --- | --- |
| ACTIVSg25k in 400 regions | 0.98 (1.2) | 2.27 (3) | 3.22 (5) | 510 | 170 |
| ACTIVSg70k in 400 regions | **3.01** (2.5) | 6.97 (10) | 8.98 (15) | 1,332 | 329 |
| in 40, one of 15,000 buses | 3.46 (4) | 8.57 (12) | 8.71 (25) | 1,404 | 500 |
| in 130, one of 15,000 buses | 3.72 (4) | 8.59 (12) | 12.0 (25) | 1,642 | 614 |
| 80,000 synthetic buses in 400 regions | **3.12** (2.5) | **9.32** (5) | 6.84 (10) | 1,762 | 402 |
| [in 4,000](thousands-of-regions.md), by an earlier build with a deadline of 120 s, not judged | **10** (5) | **12.01** (12) | 31.9 (40) | **2,150** | |

Another cut into 130 regions, by an earlier build and not judged, had a shortage of **12.5**.
From 9,000 buses to 80,000, a warm interval's time grows with the buses to the power 0.63, its bytes to 0.5 and a replica's memory to 0.8.

On ACTIVSg70k at `408bb2c3`, a lost replica adds 0.12, a liar 0.78 and the largest region's silence 2.78 (6). On 10 and 100 Mbit/s the slower of two intervals took 16.3, and with a hostile region of 15,000 buses 20.5.
At `86b47bf3`, on a busy machine and not judged, its mathematics took 0.08 of HiGHS's time cold, 0.37 warm and 0.12 in a shortage (0.5).

### Three sites

[On 13 machines](three-sites.md), with the sites 20, 50 and 80 ms apart, agents on 10 Mbit/s, replicas on 100, and 0.1% of packets lost between sites. Each row is one run of `3379c3c3`.
A lost site is one replica and a third of the agents. The machines were virtual, their traffic went through tunnels that use their own cores, and their processors may differ twofold.

| | warm | cold | a site is lost in a shortage | it is away | it is back |
| --- | --- | --- | --- | --- | --- |
| 9,000 buses in 400 regions | 1.11 to 1.95, with a median of **1.55** (1.1) | 5.75 | | | |
| ACTIVSg70k in 400 regions | 3.3 to 6.1 | 21.8 | 27.6 | 18.4 | 7.3 |
| in 40, one of 15,000 buses | 5.8 to 7.0 | 19.9 | 23.7 | 15.6 | 11.1 |

### Method

Each command is `bench/run GROUPS --seed N`: `market --samples 100` with 6301 to 6303, and `faults --samples 10` with 6201 to 6203. The first run of each shared its host with other work.
The rest have `--short`: `compare published capped` with 6401, `compare unequal synthetic` with 6402, `compare everything` with 6403, and `hardship`, `highs-70k`, `highs`, `two-cores`, `trace` and `crypto` with 6101 to 6106.
Add `--binary` for format 2, which is `4f5ed9e8`.

[bench/README.md](../../bench/README.md) defines each row. The machine was a virtual one with 32 AMD EPYC cores that ran nothing else. All parties share it, and a proxy adds the delay. In 400 regions, ten agents share a process.
The journal has [what older formats took](earlier-figures.md) in other cases.

### The vault

At `ee825e77`, with 400 agents, ten to a process, and 40 ms round trips. Each figure is the time to a 204 in seconds, for three runs of `go run ./bench/vault -binary ./tieline -growth 30` on [a quiet machine](#method). A run plays each row ten times.

| | limit | medians | longest |
| --- | --- | --- | --- |
| all 400 write at once | 0.3 | 0.155, 0.147, 0.135 | 0.166, 0.167, 0.161 |
| the same, with a replica away | 2 | 0.80, 0.80, 0.79 | 1.39, 0.84, 1.34 |
| one writes | 0.3 | 0.087, 0.087, 0.086 | 0.088, 0.088, 0.087 |
| the same, with a replica away | 2 | 0.28, 0.28, 0.28 | 0.50, 0.50, 0.50 |

A replica's memory rose and fell between 131 and 169 MB while its vaults grew from 4 to 20 MB. With all 400 agents started at once on empty disks, the last had its inputs back in 1.6 to 1.7 s.

### Reading

One replica and its reader shared 3 cores, over loopback. `bench/history` made the ledgers, whose dispatches have no exchanges. Each figure is one run.

| | 9,000 buses, 40 regions | 70,000 buses, 400 regions |
| --- | --- | --- |
| `statement` of the pool, over the API | 20 s a month | 3.5 s a day |
| `statement --region` | 11 s a month | 2.4 s a day |
| `/v1/statement` of the pool | 5 s a month | |
| `/v1/summaries`, to 32 readers | 4,000 a second | 4,000 a second |
| A day's series, for its first reader | 0.2 s | 2.3 s |
| The same after that, to 32 readers | 2,400 a second | 2,500 a second |

`statement --agent` took 1.6 s for a day of a region of 256 buses. [The journal](operators-tasks.md) times an operator's other tasks.
