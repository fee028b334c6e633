# ADMM against the barrier method, on the cluster

## The problem

[The study](optimiser.md) left two methods nearly level, on Python prototypes and on rounds alone. The
barrier method's coordinator does the same work however many lines bind, and ours does not. ADMM is
what users asked for, so it stays unless the other is clearly better overall. **It is not: ADMM stays.**

## The rival

[`barrier/`](barrier) is section 4 of [the study's notes](optimiser/barrier.md) in Go, behind the API
of `internal/power/admm`. It runs in the real `tieline`, through real attested rounds:

    journal/decisions/barrier/build out        # both programs; the product's files are not touched
    journal/decisions/barrier/compare out goc2000-40 goc10000-400 goc10000-400-wan goc10000-400-congested synth marginal idle late
    out/barrier/measure out/workloads/synth

`build` needs the rival to keep level with that API. The figures are of commit 079d857.

With the study's constants it took exactly the prototype's rounds on five public workloads. Then we
tried to make it win. Rounds are summed over all intervals, in one process; a wait counts as a round.

| | five workloads, searched on | three others | a marginal region 5 rounds late |
| --- | --- | --- | --- |
| the study's constants | 369 | 176 | 206 |
| **after a search of 400 settings**, rounded | 333 | 154 | 176 |
| **and mu heeds only fresh reports** | 333 | 154 | 154 |
| and mu and the clipping hasten near the end | 331 | 154 | 176 |
| ADMM | 269 | 105 | 184 |

The search's best was 326. Dropping the test that prices have stopped moving saved no round. Waiting
for the straggler in every round took 510 against 206, and running 16 ahead was no better than 8.

## The drills

A quiet 32-core AMD EPYC, 3 replicas, the two programs in turn, three runs each. Each run is one cold
interval and five warm (four on `goc2000-40`). Rounds include the final one. `synth` is 9,000 buses in
400 regions. The last three rows are `goc10000-400-wan` with messages 500 ms late in every warm interval.

| workload | round trip | method | warm s, mean of each run | worst warm s | cold s | warm rounds | warm MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `goc2000-40` | 0 | ADMM | **0.13 0.12 0.12** | 0.14 | 0.22-0.24 | 7.3 | 3 |
| | | barrier | 0.17 0.17 0.17 | 0.21 | 0.24-0.26 | 11.3 | 5 |
| `goc10000-400` | 0 | ADMM | 0.71 0.70 0.69 | 0.87 | 1.03-1.34 | 13.4 | 31 |
| | | barrier | **0.67 0.68 0.64** | 0.79 | 1.10-1.14 | 13.0 | 37 |
| `goc10000-400-wan` | 40 ms | ADMM | 1.83 1.86 1.82 | 2.21 | 2.60-2.67 | 13.4 | 31 |
| | | barrier | **1.78 1.77 1.78** | 2.05 | 2.76-2.85 | 13.0 | 37 |
| `goc10000-400-congested` | 40 ms | ADMM | **1.92 1.92 1.93** | 2.12 | 3.32-3.34 | 12.6 | 33 |
| | | barrier | 2.13 2.11 2.17 | 2.55 | 2.56-2.63 | 15.8 | 44 |
| `synth` | 40 ms | ADMM | **1.06 1.05 1.07** | 1.22 | 1.85-1.91 | 7.0 | 21 |
| | | barrier | 1.38 1.39 1.39 | 1.53 | 2.02-2.09 | 9.8 | 29 |
| a marginal region late | 40 ms | ADMM | 5.55 5.49 5.37 | 6.48 | 2.61-2.76 | 26.9 | 80 |
| | | barrier, **failed the judge** | 4.56 4.63 4.49 | 5.31 | 2.88-2.91 | 19.9 | 63 |
| an idle region late | 40 ms | ADMM | 4.13 4.08 4.11 | 4.48 | 2.59-2.70 | 13.4 | 42 |
| | | barrier | 4.12 4.06 4.04 | 4.45 | 2.88-2.91 | 15.8 | 52 |
| 1% of messages late | 40 ms | ADMM | 5.64 5.57 5.54 | 6.57 | 2.59-2.74 | 17.1 | 53 |
| | | barrier | **5.14 5.09 5.22** | 5.66 | 2.83-2.93 | 14.5 | 49 |

The judge checked every run of the last three workloads. For the first five it lacked a library on
the timing machine, so they were drilled once more on another: the same rounds, and all passed.

**With a marginal region late, the barrier method failed in all three runs**, so that time earns
nothing. Repeated, the failure was one price $0.0101/MWh off. Its stopping rule trusts prices that have
stopped moving, and two steps from one stale report can agree without being right. A region that steps from
an old report must now meet its limits 100 times more closely. The three late rows are from before that fix.
After it, the marginal workload was run three more times on a busy machine, and all passed. Warm means were
6.59, 7.12 and 5.70 s for ADMM (worst 7.76), and **5.79, 5.48 and 5.37** for the rival (worst 6.05).

One round, in one process on the quiet machine (`measure`; the range of three runs' means, and the worst round):

| workload | ADMM's coordinator, ms | barrier's, ms | all reports, kB: ADMM, barrier |
| --- | --- | --- | --- |
| `goc2000-40` | 0.6 (4) | 0.4 (3) | 13, 98 |
| `goc10000-400` | 2.6-2.7 (33) | 3.0-3.4 (23) | 76, 504 |
| `goc10000-400-congested` | 16.7-18.9 (116) | 2.7-3.2 (25) | 108, 512 |
| `synth` | 4.5-5.3 (36) | 2.2-2.7 (17) | 140, 508 |

## What the rival was excused from

It has no witness check, no check by a region before it signs, and no stand-in. At 400 regions that
saves it 0.7 ms a round at each witness, 14 to 22 ms an interval summed over all agents, and 650 to 890 kB
to each replica in every round that shows results. It also stops at 1e-3 MW, where ours must reach
1e-6 so that each region can accept the dispatch alone. That is worth about one round (below).

## The choice

The claim about congestion is true, and mostly does not matter. The rival's step stays at 3 ms where
ours averages 17, but a round at 40 ms costs about 125, and it needs three more of them. Only the cold
congested interval goes its way, by 0.7 s. ADMM is faster by 10 to 30% on three workloads, and slower by 3 to
8% on three. With a marginal region late the rival is 6 to 23% faster, on noisy figures. That is a draw,
against a rival that checks nothing, sends four to seven times the reports, and gave a wrong answer.

Wrong guesses: that congestion would be the rival's best case, and that stragglers would be its worst.
Late messages are where it does best.

## What ADMM could take from it

Both were tried on a copy of `internal/power/admm`, in one process.

- **Set Eps from fresh reports only**, which saved the rival an eighth with a straggler. Over eight
  straggling runs ours took 1,139 rounds against 1,141. No gain.
- **Stop as early as it does.** At 1e-3, three clean workloads took 180 rounds against 197, and the
  eight straggling runs 1,000 against 1,141. Those answers were not judged, regions would not sign them,
  and the rival's own failure shows what a loose rule risks. Not taken.

The drills point elsewhere. An idle straggler adds 2.3 s without adding one round, so that time is
the protocol's waiting, whichever method runs. And results with their stand-ins are 7 to 9 times the size of a
round's reports, and are sent again in every closing round.
