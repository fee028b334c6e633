# The check after the speed work

The checker wrote none of the code. Since [the first check](promises-format-3.md), the pool had gained a faster protocol and solver, HVDC links, per-tie figures, statements, takeovers and offer caps.
No run lost an input or a dispatch, had a second outcome, or had an answer outside the judge's tolerances. One promise, P71, was missed by 120 W.

Seven or eight pools shared eight cores, beside a whole CI run. *Load* is the machine's, on 32 cores: the higher of those at a run's start and end. So the times, in seconds, are no benchmark.

## The outside harness

[Its patch](outside-format-3.patch) now verifies links, ties and offer caps, and adds these:

- **`--links N`** gives the grid so many links, with costs, losses and ramps. Their limits change every few intervals.
- **`takeovers`** kills an agent at some step of each interval, and starts its standby. It also tries that beside a running agent, which must fail, and puts offers over the cap.
- **Every run ends with a statement,** whose units and trades must be the ledger's sums. If the last dispatch covers all regions, it is solved again from their exports.

<!-- -->

    ./run.py PROGRAM SCENARIO --market --skip-idle --rtt 20 --buses 600 --regions 13 --sample 3 --readers 3 --replicas R --method M --seed S --grid $((S % 997))

These 24 runs were of `5fe30563`, and 16 had links. They had 375 intervals, 1,340 faults, 680,000 reads and 180,000 writes. The judge checked 153 dispatches. Half of the faults are the steps of `clock-drift`.
Seeds 95102 and 95150 had 9,000 buses in 40 regions and eight links. The judge checked two dispatches of the second, and none of the first. Many runs were given a shorter `--length`.

| scenario | replicas | method | seed | saved | faults | slowest | load | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `amend-regions` | 3 | bids | 95135 | 18 of 18 | 4 | 5.90 | 322 | **P51** |
| `bare` | 5 | bids | 95141 | 16 of 16 | 71 | 12.17 | 265 | held |
| `chaos-aimed` | 5 | bids | 95104 | 22 of 22 | 62 | 11.46 | 354 | held |
| `chaos` | 3 | bids | 95102 | 14 of 15 | 97 | 27.78 | 345 | held |
| `clock-agents` | 3 | bids | 95103 | 21 of 21 | 6 | 5.76 | 327 | held |
| `clock-behind-start` | 5 | bids | 95107 | 10 of 12 | 25 | 36.69 | 179 | held |
| `clock-drift` | 3 | admm | 95123 | 11 of 11 | 689 | 5.15 | 299 | held |
| `clock-leap-replicas` | 3 | bids | 95139 | 9 of 9 | 4 | 1.29 | 289 | held |
| `huge-load` | 3 | bids | 95129 | 3 of 10 | 0 | 1.18 | 335 | **P22, P26** |
| `links` | 5 | bids | 95116 | 19 of 19 | 41 | 11.32 | 368 | held |
| `maint-aimed` | 5 | bids | 95127 | 18 of 18 | 14 | 3.97 | 335 | held |
| `market` | 3 | bids | 95124 | 26 of 32 | 64 | 5.58 | 313 | held |
| `old-disks` | 5 | bids | 95136 | 15 of 15 | 42 | 2.79 | 304 | held |
| `power-cuts` | 3 | bids | 95111 | 17 of 17 | 119 | 12.14 | 492 | held |
| `rebuild` | 3 | bids | 95121 | 13 of 13 | 19 | 13.06 | 345 | held |
| `regions-cut` | 5 | admm | 95109 | 14 of 14 | 16 | 7.41 | 444 | held |
| `site-link` | 3 | bids | 95134 | 12 of 12 | 6 | 5.74 | 329 | held |
| `slow-and-fault` | 3 | bids | 95120 | 11 of 11 | 10 | 6.46 | 358 | held |
| `slow-replica` | 3 | bids | 95140 | 21 of 21 | 0 | 9.51 | 265 | held |
| `storm-ties` | 3 | bids | 95101 | 25 of 25 | 20 | 5.53 | 430 | **P37** |
| `suspend` | 3 | bids | 95138 | 4 of 6 | 1 | 11.60 | 294 | held |
| `takeovers` | 3 | admm | 95144 | 13 of 13 | 9 | 9.74 | 212 | held |
| `takeovers` | 5 | bids | 95105 | 18 of 18 | 13 | 5.47 | 318 | held |
| `two-faults` | 5 | bids | 95150 | 7 of 7 | 8 | 45.68 | 288 | held |

The intervals that were not saved lacked a majority or a quorum, or fell in an outage or a suspension. In `huge-load` they were infeasible.
The slowest of `clock-behind-start` opened 30 s before the power came back. In that of `two-faults` an agent's disk was full and a link was down, and the regions disclosed their data for a central solve. We did not trace why.

Takeovers took 0.2 to 0.5 s with every replica up, and 2.8 to 3.3 s with one away. The procedure had promised under a second for both, and now says so.

These tried out the harness, at `a44d74d0`. Three shorter runs before them also held.

| scenario | replicas | method | seed | saved | faults | slowest | load | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `clock-behind-start` | 3 | admm | 95006 | 9 of 12 | 21 | 37.72 | 292 | **P1, P22, P23, P3, P39, P5, P6, statement** |
| `clock-leader` | 3 | bids | 95004 | 21 of 21 | 6 | 1.79 | 292 | held |
| `clock-leap-site` | 5 | bids | 95008 | 9 of 9 | 7 | 2.52 | 138 | held |
| `clock-restart` | 5 | bids | 95005 | 27 of 27 | 41 | 5.70 | 292 | held |
| `storm-ties` | 3 | bids | 95007 | 16 of 17 | 15 | 5.57 | 292 | **P1, P22, P23, P3, P37, P39, P5, P6, statement** |

## What failed, and why

Each record was kept, and passes the mended check. Only the last case was played again. Another reader has checked the last two changes, below the table, but not the first four.

| run | cause | change |
| --- | --- | --- |
| 95006, 95007 | Our new verifier took every relief at a link's To bus for a surplus. It rejected a sound dispatch, and the rest followed. | Relief has a sign, as `openapi.yaml` says. |
| 95101 | A link with an absent end was cut by its other end's limit, and went back when that was lifted. The harness held it at the dispatch before. | It is held at the absent end's last MW, as [the model](../../docs/model.md#hvdc-links) says. |
| 95129 | Under hard limits an interval was refused after the huge load had been corrected. The harness assumed that it was feasible. | The judge decides. It finds that one infeasible, and two saved ones feasible. |
| 95135 | An undispatched region's agent did not list an overloaded interface, nor say `shared_unknown`. Its ties were open, so it had no share in that. | Such an agent must list none. The API's text now says "held" for "absent". |
| hazard 95003 | `inputs_are_committed` asked who lied in each interval, which only a drill records. So every hazard and watched pool had failed since the first check's change to it. | It excuses impostors only in a drill. |
| liars 2171907 | Five agents of eight were cut off until the *next* interval's end. The notice came in time, but a drill opens no interval until the last is committed, which in format 3 takes a quorum. | `workloads.py` ends such outages with their own interval. That touches only seeds beyond the assumptions. The seed then passes: that interval is refused, and the next is saved. |

- **`inputs_are_committed`** is as strict: outside a drill it now excuses nobody.
- **`workloads.py`** changes no check and no random draw, and leaves alone any seed whose faults keep a quorum. [Without one nothing is committed](../../docs/protocol.md#notices), so the old scenario could not end. Accepted.
  It is narrower, though: drills no longer keep a quorum away for two intervals running.

## Liars and hazards

`check/run --whole-market --hostile --strict --judge FILE` held for seeds 95106, 95110 and 95128 on grids with links, and for 95117, 95122 and 95137 without. They had 3 and 5 replicas, both methods, and two had thin lines.
Of 48 intervals under 80 faults, 46 were saved. The other two were infeasible.

All ten hazards held, in 211 intervals, with seeds from 95118 to 95151. `crowds` was played twice, to keep a record. Its first run, at a load of 440, had two refusals, which can only have been as the pool started.

## Exact prices, held regions and the demo

- **`exact/rational.py`,** on seeds 951130000 to 951131249 and 951140000 to 951141249: 10,000 intervals, and no price wrong or off the rule. The worst was $0.00003/MWh out.
- **`held/strict`** passed `goc2000-40-absent`, and `held/absences` at 40 agents as `stormy` (seed 95112) and `long` (95145). Each had six dispatches with absences.
- **The demo** caught its liar in both of two runs, at `36fe4c91`. The README shows the second, which was the faster, at a load of 205.

## A few watts on a rising offer

**How it showed.** In two intervals of `rational.py`'s seed 951141044, outputs were 40 to 120 W from the exact optimum's. The other 9,998 were within 2 W.

**Cause,** as the figures suggest. Two offers are flat at $20, and a third rises from $20, so the optimum has nothing from the third. But the flat ones' equal shares would overfill a line, which the tilt then prices at $0.000009/MWh.
That lifts the third's price enough to draw 40 W from it. The take-back leaves those in. It is the same under both methods, and at `2b656cf6`.

**Fix.** [The tilt is now taken out of the prices](../decisions/take-back-for-all.md#the-magnified-tilt). It missed P71, but kept P36 and P37. `TestALineThatOnlyTheTiltPricesLeavesNoWattsOnARisingOffer` shows it.

## A sample on later code

At `36fe4c91`, after the second readings had mended links, attendance and screening, 16 of 17 runs held. The other is 2171907 above. Beside those below they were three pools with liars, two hazards, `held/strict` and 1,000 rational intervals.
`power-cuts` ran the plain program on the real clock.

| scenario | replicas | method | seed | saved | faults | slowest | load | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `amend-racing` | 3 | bids | 2171915 | 9 of 9 | 5 | 1.77 | 208 | held |
| `chaos-aimed` | 5 | bids | 2171903 | 16 of 16 | 21 | 4.45 | 220 | held |
| `clock-restart` | 5 | bids | 2171912 | 12 of 12 | 21 | 5.36 | 219 | held |
| `inputs-old` | 3 | admm | 2171913 | 9 of 9 | 4 | 4.42 | 220 | held |
| `old-disks` | 3 | bids | 2171911 | 11 of 11 | 14 | 0.91 | 221 | held |
| `power-cuts` | 3 | bids | 2171901 | 4 of 4 | 17 | 3.46 | 196 | held |
| `regions-cut` | 5 | admm | 2171904 | 8 of 8 | 5 | 7.27 | 219 | held |
| `storm-ties` | 3 | bids | 2171902 | 15 of 15 | 9 | 5.80 | 213 | held |
| `suspend` | 3 | bids | 2171917 | 4 of 6 | 1 | 11.02 | 196 | held |
| `takeovers` | 5 | bids | 2171908 | 14 of 14 | 9 | 4.10 | 221 | held |

The same sample with seeds 2207401 to 2207417 then held in all 17 runs, at a load of up to 230. Its code was that of `412d0ac6`, with the mended `workloads.py`.

## Not run

400 agents under faults, and a liar at 9,000 buses but for the demo's. Upgrades, damaged ledgers, backups, the loss of all disks and most amendments, which the first check ran.
A takeover from a machine that has only gone silent, or with an old copy that returns. Offers that are clamped, a link that goes out of service, TLS, and a browser.

## The details, in format 3

**The last check was of `5fe30563`, after the speed work. It found no lost input or dispatch, no second outcome, and no answer beyond P36 and P37.** It had 24 pools under faults, with 3 or 5 replicas, both methods,
HVDC links and up to 9,000 buses, in 375 intervals. Six more had a liar in every interval, and eleven met hazards such as wrong clocks and crowds. Three of those 41 runs failed by faults of the checker, and their records pass now.
**P71 was broken:** in 2 of 10,000 small intervals, outputs were 120 W from round. That is cured. [The record](promises-after-speed.md) has each run, a sample on later code, and what was not run.
P7, P34, P35, P62 and P78 rest on [the check before](promises-format-3.md). That also showed that, just after the step to format 3, an agent says `shared_unknown` of the last old dispatch.
