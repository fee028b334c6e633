# Look-ahead is not built

At `e9d505af`. [design.md](look-ahead/design.md) specifies the best option, [prototype.patch](look-ahead/prototype.patch) has its code and the studies, and [results.txt](look-ahead/results.txt) has the runs and their commands. Figures are measured unless marked as estimates.

**Look-ahead is not worth building yet.** On published data it saves 0.16%, and on a made-up slow grid one false forecast cut an importer's bill by 9%.

1. **Stores got a state of charge** in the single interval, which only narrows limits and shifts a curve: see [stores](stores.md).
2. **The manual has [a ramp product made of reserves](../../docs/model.md#a-ramp-product).** Those prevent more shortage than look-ahead on the published data, and need no code.
3. **If a pool has a slow fleet or many stores, build the plan** (D below). It gets 93% or more of an exact joint solve's saving, with no new solver and no new check.

## The value

Each cell has the saving in cost and penalty, in percent. Where load goes short, it then has the MWh short, and the intervals with a mean price over $250. All N-1 pairs count. All but the last column is HiGHS.

| | today | ramp product | 4 intervals | 7 | 13 | the plan, 13 |
| --- | --- | --- | --- | --- | --- | --- |
| RTS-GMLC, 14 days | $37.9M; 218; 76 | 0.42; 188; 62 | 0.15; 205; 73 | 0.15; 206; 73 | 0.16; 205; 73 | 0.16; 204; 73 |
| with stores | $36.9M | 0.00 | 0.02 | 0.05 | 0.09 | 0.11 |
| `rts-gmlc-3-market`, no forecast error | $0.36M; 21; 8 | 10; 16; 6 | 10; 16; 6 | 10; 16; 6 | 10; 16; 6 | 10; 16; 6 |
| 2,000 buses, slow | $1.46M | -0.02 | 0.42 | 0.73 | 1.26 | 1.17 |
| with stores | $1.45M | 0.01 | 0.45 | 0.86 | 1.50 | 1.52 |
| 2,000 buses, very slow | $2.97M; 278; 15 | 43; 0; 10 | 24; 130; 13 | 44; 15; 11 | 49; 3; 3 | 47; 6; 11 |
| with stores | $2.08M; 95; 13 | 23; 0; 11 | 22; 7; 11 | 27; 0; 7 | 30; 0; 1 | 30; 0; 1 |

- **RTS-GMLC** has its published commitment, which ignores N-1, so $10.7M is overloads that no policy here avoids. Forecasts carry the present error forward, and miss net load by 1% in five minutes and 3% in an hour.
  With perfect forecasts, 13 intervals leave only 53 MWh short. With idle turbines on call nothing is short, and they save 0.001%, or 0.07% with stores.
- **The stores are made up:** 450 MW there, and 5% of load elsewhere. With no look-ahead at all, they end RTS-GMLC's shortage.
- **The sunset is made up, and tuned to hurt.** Net load rises from 65% to 100% in 100 minutes of a four-hour run, with one seed. Slow is 12% of `synth`'s ramp rates, and very slow 7%.
  **At `synth`'s own rates look-ahead saves 0.001%,** or 0.04% with stores.
- **The ramp product** keeps room for the forecast change in 5, 10, 20 and 30 minutes, plus 2% of load times the root of the lead. Built from today's reserves (`ramp_product.py`) with 1%, it took `tieline solve` from 278 MWh short to 31.

## What others do

CAISO optimises several intervals, and [still debates](https://stakeholdercenter.caiso.com/Comments/AllComments/9167b4eb-0cc2-4eef-ae2c-9de975861f85) whether that leaves batteries owed uplift. Its uplift for storage has been open to gaming, and its operators [adjust forecasts by hand](https://www.troutmansandersenergyreport.com/2019/03/ferc-accepts-caiso-tariff-revisions-addressing-load-conformance-practices/).
In a rolling horizon [no uniform price](https://arxiv.org/abs/1911.05784) makes every unit content. ERCOT's design [counts state of charge](https://modoenergy.com/research/rtcb-real-time-cooptimization-rtc-ercot-ancillary-service-duration-soc-management) in one interval.
AEMO [publishes 12 intervals](https://rdrr.io/cran/aemo/man/aemo_predispatch.html), and owners rebid. MISO's ramp product [clears on stranded units](https://misoenergy.org/engage/stakeholder-feedback/2022/msc-ramp-products-enhancements-20221201).
From recollection only: NYISO looks an hour ahead in five steps, SPP's product is like MISO's, and an hour is too short for a four-hour store, so its end value decides most.

## The options

**D, the plan,** is AEMO's pre-dispatch with the rebidding made a rule. In the idle time the pool solves 13 ordinary single intervals, in order, as advice.
For each one, and for the binding one, an agent adds to a unit's offer what each MW does to that unit's profit in the other intervals, at their latest prices.
A quadratic term, for leaving the plan, stops all units from jumping at once. A plan that repeats itself meets the joint KKT conditions. One pass is enough, since each interval is planned 13 times before it binds.

| | A: joint, in the interval | B: joint, when idle | C: ADMM, when idle | D: the plan |
| --- | --- | --- | --- | --- |
| how near | exact | as flat adders, 101 and 109% of A's saving | 7e-5 off in cost and $0.50 in price, after 100 rounds | 93 to 116% of A's saving |
| a leader's choice | needs new relaxations and a take-back for ramp rows | the same, for multipliers too | when to stop, and which late reports count | today's, magnified: see the risks |
| an absent region | held for the hour | the same | stalls it, or changes it | held for the hour |
| binding interval | centrally, 17 to 100 times as long | as today | as today | 2.5 rounds for 2.3, and 1.5 times the processor time |
| 9,000 buses | estimate: 15 to 30 s, 4 to 8 rounds, 100 MB | the same, when idle | estimate: over 150 s, 2 GB | **18 s, 48 rounds, 106 MB;** under 11 s of a replica's processor |
| 70,000 buses | estimate: 40 s or more, and past the deadline in a shortage | estimate: fits | estimate: does not fit | estimate: 65 to 140 s, 55 rounds, 850 MB |
| new lines, estimated | over 8,000, in audited code | 5,000 | 4,000 | 2,000, of which **226 are mathematics** |
| settlement | as today; the judge must solve 13 intervals | as today | as today | as today; the judge keeps its solver |

A, B and C were run only centrally, or with each round's markets cleared exactly. A liar gains under all four. B is as good as D in value, and loses only on code: it needs A's solver and checks, and D's second run.
B's multipliers were unique in one test. With redundant bounds in the problem, two exact solves differed by $99/MWh, so it would need a rule of its own.

## The prototype

`offer.go` and `curve.go` are the agent's step. The rest drives the real packages, with every check that precedes a seal. The only change to those is `MaxCurvePoints`, from 64 to 1,024. Curves reached 178 points.

| 13 intervals, with stores | advisory dispatches | rounds each: mean, most | processor seconds each, all parties | central solves or refusals |
| --- | --- | --- | --- | --- |
| RTS-GMLC | 52,221 | 1.2, 3 | 0.008 | 0 |
| 9,000 buses, 40 regions, very slow | 624 | 2.4, 4 | 0.9 | 0 |
| 70,000 buses, 400 regions, a quarter of the rates | 39 | 3.1, 4 | 6.2 | 0 |
| the same, very slow, in a shortage | 39 | 2.4, 4 | 7.6 | 0 |

At 9,000 buses the plan took 1,519 MWh short to none. Those rounds leave out the final one.

- **With real processes.** One plan's inputs went through `tieline drill`, with 40 agents on 10 Mbit/s, 40 ms round trips, and everything on four cores. That gave the 18 s above, and 1.1 s for the binding interval. The judge passed every dispatch.
  The estimate for 70,000 buses is 13 times the three-site interval of `docs/performance.md`, times 1.5 for longer curves.
- **It converges.** With forecasts held still, the plan's cost is within 5e-4 of HiGHS's joint optimum, and within 6e-6 after ten more passes, at 2,000 and 9,000 buses. Its broken ramps fall from up to 478 MW in all to 4.
  The first interval's prices are slower. After 30 passes at 2,000 buses all were within a cent. After 20 at 9,000 the median bus was, but one was $33 off. This was not tested at 70,000.
- **It can be judged.** `check.py` works from published figures by another method. It found 756 outputs right within $0.000001/MWh, and caught a stiffness that was 10% off.

## Risks

1. **A forecast is free, and moves money.** On the slow grid, an importer with 8% of the load doubled its forecast. The mean price fell from $30 to $18, it saved 9% of its bill, and the pool paid 3% more: worse than no look-ahead.
   With a `cap` of $900 in place of $30 it saved 46%. On 400 buses a larger liar cost the pool 59% under A, which has no cap, and 3% under D. A false reserve obligation is at least paid for by its author.
2. **Promise 10 gets looser.** Random errors of one last digit in every planned figure moved a price by 1.1 cents, and a region's settlement by $0.13 in four hours. At $0.000045/MWh it was $0.49 and $3.82. A leader that aimed was not tried.
3. **A lost plan moves money.** Dropping one moved a price by $15/MWh, and a settlement by $109. So no leader may be able to use up a plan's time. At 70,000 buses in a shortage that is doubtful: use 7 intervals there.
4. **Members will notice.** On the slow grid the pool saved $22,000, and ramp-limited units earned $171,000 less. What they forgo in hindsight fell, from 3.8% of revenue to 1.6%, so no uplift is specified.
5. **Not prototyped:** the second run's protocol, absent regions in a plan, and plans with reserves, links or losses. A second solver may double a replica's 1.3 GB at 70,000 buses. Plans also show the replicas more offers.

## What failed

- **Starting each advisory interval from the one before,** with hard ramps. It is simpler and nearly as good in a rolling run, but it cycles for ever on a very slow fleet, 12 to 110% off.
- **A stiffness of $20** with a backward pass got half the saving. From $1 to $10 it mattered little.
- **Charging for advisory tie flows that do not come true.** That took back only half the gain of a 10% lie, and charged $2.2M for a doubling.
