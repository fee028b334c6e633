# A pool on 44 machines

## The problem

The drill runs on one machine, behind a proxy that adds delay. That hides real TCP, separate clocks
and separate processors, and lets ten agents share a process and its checks. So we timed wall-clock
pools on separate machines, with [bench/machines](../../bench/machines), and killed their leaders.

## The set-up

Commit 0980dcc, from a clean clone. Virtual machines with AMD EPYC processors, on three sites:

| role | machines | cores each | |
| --- | --- | --- | --- |
| replica | 3 | 8 | one a site |
| agents | 40 | 2 | 14, 13 and 13 a site; one agent or ten on each, every agent a process of its own |
| client | 1 | 2 | package `client`, over HTTPS |

**Any two machines were 40 ms, or 80 ms, apart** (round trip), inside a site as well as between sites.
So no agent had a replica near it, and replicas were as far from each other as from agents, where the
drill's benchmarks have 20 ms. No jitter or loss was added, and packets were of 1,500 bytes. From the
agents we measured medians of 41 and 81 ms, and at worst 46 and 87.

The period and the deadline were 12 s. The grids were `tieline synth --seed 7` (9,000 buses) and
`goc10000-400`. Inputs came from the agents' files, so the times include no upload. They run from the
opening, by the client's clock, until it has read and verified the dispatch. Every second interval
from the third on lost its leader, which came back 3 s later.

**These figures are noisy.** Traffic went through tunnels that use the machines' own cores, processors
may differ by a factor of two between machines, and clocks by tens of milliseconds. Each row is one
run. The same ten clean intervals had a median of 1.05 s in one run and 1.21 s in another.

## Results

These are all nine runs that we made: 145 intervals and 67 kills. Every interval was saved with no
region absent, passed the outside judge (cost within 2e-10, prices within $0.001/MWh) and passed
`tieline verify`. Nobody was accused, and no process crashed.

Median / worst, with the number of intervals. The cold first interval stands apart.

| agents, grid | round trip | cold, s (rounds) | clean, s | rounds | leader killed, s | rounds |
| --- | --- | --- | --- | --- | --- | --- |
| 40, synth | 40 ms | 2.37 (14) | 1.04 / 1.24 of 10 | 8 / 10 | 1.15 / 1.21 of 10 | 8 / 9 |
| 40, synth | 80 ms | 4.28 (14) | 1.98 / 2.32 of 10 | 8 / 10 | 2.12 / 2.28 of 10 | 8 / 9 |
| 400, synth | 40 ms | 1.99 (12) | 1.05 / 1.27 of 10 | 7 / 9 | 1.12 / 1.35 of 10 | 6.5 / 9 |
| 400, synth | 80 ms | 3.54 (12) | 1.88 / 2.39 of 10 | 7 / 9 | 1.98 / 2.70 of 10 | 7 / 9 |
| 400, goc10000 | 40 ms | 2.42 (17) | 2.03 / 2.11 of 3 | 16 / 16 | 1.69 / 1.81 of 2 | 12 / 13 |
| 400, goc10000 | 80 ms | 4.17 (17) | 3.50 / 3.86 of 3 | 16 / 16 | 3.28 / 3.79 of 2 | 12.5 / 14 |
| 400, synth, silent death | 40 ms | 2.01 (12) | 1.21 / 1.97 of 10 | 7 / 9 | 2.30 / 2.61 of 10 | 6.5 / 9 |
| 400, synth, silent death | 80 ms | 3.51 (12) | 1.94 / 2.57 of 10 | 7 / 9 | 3.03 / 3.44 of 10 | 6.5 / 9 |
| 400, synth, CUBIC | 40 ms | 2.10 (12) | 1.33 / 1.42 of 3 | 6 / 7 | 1.33 / 1.38 of 3 | 6 / 6 |

Clean and killed intervals have different inputs, which is why `goc10000` looks faster when killed.

| | a replica's CPU in a clean 12 s period, median: leader, witness | a replica's peak | an agent's peak |
| --- | --- | --- | --- |
| 40 agents, synth | 0.8 to 0.9 s, 0.8 s | 175 MB | 45 MB |
| 400 agents, synth | 1.7 to 2.2 s, 1.5 to 2.0 s | 206 MB | 37 MB |
| 400 agents, goc10000 | 2.2 to 2.7 s, 2.1 to 2.7 s | 212 MB | 35 MB |

## What we learnt

**The wire sets the time.** Ten times the agents took no longer, and twice the delay took 1.8 to 1.9
times as long.

**SIGKILL is the gentle way for a leader to die.** The kernel closes its connections, and a new leader
stood three round trips later (medians of 0.12 to 0.16 s at 40 ms, and 0.24 s at 80). A site that loses
power tells nobody. So we added the silent death, in which the leader freezes with its connections
open. A new leader then took 1.1 to 1.2 s, most of it `protocol.LeaderTimeout`. That is the figure to
plan with. Neither kind was much worse at one moment of the interval than at another, though each run
has only two kills for each moment.

**TCP's congestion control shows in the client's read.** These machines use BBR, and many Linux systems
use CUBIC, which starts slowly again after an idle spell. From the first replica's saving to the
client's having verified the dispatch (about 430 kB, not compressed) took 0.06 s with BBR and 0.26 s
with CUBIC. On a new connection BBR took 0.24 s too. One short run cannot tell whether the rounds suffer.

**One machine can hold up the final round**, which needs every agent. The worst clean interval at 40 ms
(1.97 s) spent 0.8 s there, and five agents of one machine approved 0.22 s after all the others. We do
not know why they were late, nor where the rest went.

## What went wrong

The replica's status does not name the final round, so it is hard to aim at. Our first test for it
waited for its certificate, and all four such kills, in the first two runs, fell just after the
dispatch had been proposed to Raft. The present test waits for a gap in the progress: of nine kills,
six fell in the final round and three, misled by a slow round, in an earlier one. All are counted above.

## 8,000 agents

One later run, of a03e7e4, with bids: a fresh synthetic grid of 160,000 buses in 8,000 regions, each agent a process
of its own. There were 32 machines of 250 agents and three of one replica, all with 8 cores, and a client. Any two were
40 ms apart, with no loss, no cap and packets of up to 60,000 bytes. The period and the deadline were 60 s.

| interval | saved, s | read and verified, s | rounds, with the final one | absent |
| --- | --- | --- | --- | --- |
| cold | 21.7 | 22.3 | 9 | 0 |
| warm | 3.3 | 3.7 | 3 | 0 |

The target for the cold one is 30 s. Both dispatches passed `tieline verify` and the outside judge. A replica peaked at 2.6 GB, and an
agent at 65 MB (median) to 81 MB. In the warm interval's minute the leader used 128 s of CPU and each witness 56,
which is far more than its 3 s of work on 8 cores can explain. We did not profile the rest.

**Over half of the cold interval went on its first two rounds.** They were certified 4.8 and 12.6 s after the opening,
and the next seven took 0.9 to 1.6 s each. The honest leader was deposed for leaving the pool idle before its second
round, and its successor then needed 4 s to have that round certified.

The same pool on one machine of 32 cores, which other work had already overloaded, had saved nothing after two minutes.
The replicas deposed their leaders again and again. So a pool that is short of processors does not merely get slower.

## Not measured

Five replicas, lost packets, sites at unequal distances, and the real five-minute pause between
intervals. With 21 intervals a run, the worst is no estimate of the slowest 1%.
