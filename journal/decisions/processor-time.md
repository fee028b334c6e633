# Processor time, from the opening to the read

## The problem

With bids a warm interval has about two rounds, so its fixed costs count as much as a round's. At 400 agents
about 330 ms of 590 were the wire. At 4,000 agents on one machine a warm interval took 5 s, and a cold one 16.

We expected signatures to be the cost. A profile of every process (`perf record -g tieline drill ...`, 400 agents,
plain rounds) said otherwise:

| share of its own time | agents | replicas | the drill |
| --- | --- | --- | --- |
| Go's scheduler and its monitor thread | 29% | 22% | 20% |
| sockets and TLS | 10% | 19% | 49% |
| BLS | 21% | 2% | |
| Ed25519 | about 4% | 20% | |
| the disk | 7% | under 1% | |
| the optimiser | about 3% | 2% | |

Times below are from a 32-core virtual machine that ran nothing else, at 40 ms with 5 ms of jitter, on synthetic
grids. **Each is a single run, and none was judged.** Runs of one build differed by up to 8% at 400 agents, and a
cold interval at 4,000 took from 7.4 to 10.2 s. So only the large differences mean anything.

## What was kept

**Agents that crowd a machine are scheduled as a crowd** (`launch/crowd_linux.go`). This changes only a drill and
`tieline up`. With 4,000 agents in 400 processes and plain rounds, for three intervals:

| | cold, s | warm, s | agents' CPU, s |
| --- | --- | --- | --- |
| before (the host was busy, and the cold interval took 25 rounds, not 16) | 39.0 | 12.9 | 1,147 |
| timers may be 1 ms late | 16.7 | 7.9 | 489 |
| and agents are niced | 14.9 | 7.3 | 363 |
| **and do not preempt as they wake** | 14.0 | 6.7 | 319 |
| and have one thread a process | 14.2 | 7.1 | 292 |

**The drill's proxies keep to a quarter of the cores.** That took their time from 17 s to 13 in a run of 60 rounds.

**A link hashes a report as it came, and checks its figures** (`protocol/precheck.go`). The loop remains the judge:
it makes the checks itself unless they have passed with the very topology that it holds. With the other changes,
taking in messages fell from 8% of a replica's time to 4%.

**A dispatch is written and read on several cores**, and written out again beside its check. Reading one of 80,000
buses took 99 ms and takes 45, on a busy machine. At 400 agents the step from the ledger to a verified answer fell from 28 ms to 13.

**Smaller things, not measured apart.** Signing uses `curve25519-voi` (15 µs against 28). Polls in one process share
a beat. A link that is in use sends no keepalive. An agent's round numbers go with a write that is due anyway.

| with bids | before (`9fd75a0`) | after |
| --- | --- | --- |
| 400 agents, warm, median of 15 | 0.59 s | 0.52 to 0.54 s |
| 400 agents, cold | 1.47 to 1.61 s | 1.33 to 1.37 s |
| 4,000 agents, warm, median of 3 | 5.4 s | 2.7 to 2.9 s |
| 4,000 agents, cold | 16.0 s | 7.4 to 10.2 s |
| 200 plain rounds | 24.5 s | 24.4 s |

Those runs had a fixed niceness of 5. A last series, with the niceness by the size of the crowd and up to four threads a
process, fell in a time when the host took 5 to 50 s from each run, and the replicas too used a quarter more processor time.
It gave 0.58 and 0.73 s at 400 agents, 3.2 and 3.9 s at 4,000 (8.7 and 11.1 cold), and 25.2 s for 200 rounds. So that
last change has not been shown to help.

## What lost

**Ed25519 in batches.** `BenchmarkEd25519` in `bench/crypto` checks 400 signatures on one core of a busy machine:

| standard library | **one by one** | with expanded keys | batches of 10 | batches of 50 |
| --- | --- | --- | --- | --- |
| 27 ms | **16 ms** | 14 ms | 10 ms | 9 ms |

That saves 6 or 7 ms of one core, which the links spread over many. But a batch must wait to fill, and needs the
cofactored rule in every verifier, where today OpenSSL and any standard library agree with us. So there is still one rule, the stock one.

| option | result |
| --- | --- |
| Hash to the curve once for all the agents of a process. | A share in 0.10 ms, not 0.19. But it goes round blst's signing function, which inverts more carefully, and helps only drills. |
| Other ways to sync: `fdatasync`, a file made in advance, no mark. | 400 writes take 22 to 27 ms whichever way. The one disk takes about 60 µs for each. |
| Pin each process of agents to two cores. | Their CPU fell by an eighth to a quarter, and a warm interval took as long. On a shared machine it would do harm. |
| 4, 8 or 16 threads for a replica; a larger heap for it. | Less CPU with fewer threads, and no quicker: 4.07 to 4.21 s for 30 rounds, against 3.96 to 4.28. |
| Timers only 0.2 ms late, or agents that preempt, at 400 agents. | Within the noise. |

## What is left

**Signing and verifying miss their 5 ms.** `BenchmarkCriticalPath` had stopped working, and its reports held no results.
Mended, it gives 17.6 ms: 12.6 for the 400 reports, 1.9 to aggregate, 1.5 to check the certificate, 1.2 to sign the
header, and 0.5 for the rest. The reports are not slow for want of cores. Any 30 ms of work takes 1.8 ms on this machine
when its cores are awake, but 9 to 11 ms from idle, with 8 goroutines or with 400; threads pinned to cores take 4.3.
So most of it seems to be the waking of virtual cores. In a drill the reports arrive over several milliseconds, and the
leader needs 9 ms after the last one in a plain round, solve included, and 15 with bids.

One signature could serve as both a report's and its result's, which would halve those checks. That changes the
format of every proof, and was not tried.

**A plain round takes about 120 ms**, of which 90 are the wire and its jitter. The rest is five bursts of 3 to 9 ms, each of
which starts on idle cores. So 200 rounds miss their 23 s.

**The shared disk** is about 90 ms of an interval at 400 agents, and grows with the pool: each agent syncs its inputs, its
round numbers, two votes and the outcome. Agents with disks of their own would each wait for five syncs, and not for 2,000.
