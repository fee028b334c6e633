# Large clearings

## The problem

At 70,000 buses a round's clearing took 2 to 8 s on a hard day, and a calm round of the whole market over 2 s. A witness then spent a second more on its take-back.

We saved every round's inputs of four days (seed 11) and of 15 smaller ones, and replayed the leader alone. The machine was overloaded, and equal runs differed by up to two fifths.
So steps, iterations and counted work are exact here. Milliseconds are *modelled*: one thread's processor time, with each parallel loop counted as if eight cores shared it at 80%.

**The floor** of a round with 2,000 active rows and 2,650 marginal offers is about 0.3 s on eight cores. That is 15 iterations of a barrier at 5.5 ms, two factors of 6.5 × 10⁹ products
at 30 ms, a take-back's basis of 10¹⁰ at 45 ms, and 60 steps that each read 100 MB.

## The causes, and what each cure gains by itself

| cause | cure | before | after |
| --- | --- | --- | --- |
| A round started from the last multipliers alone. Those throw every flat offer to an end, so a round with 23 new bids began 128,000 MW out, and took a barrier. | A swamped market first tries an easier one about [what the last round took](../../internal/power/solver/clearing/memory.go). It began 456 MW out. | 17 iterations and 96 steps; 1.8 s | 2 steps; 0.5 s |
| A swamped market was given a factor and a few steps, before anyone looked. | Where those steps would be under 64, it looks first. | 0.1 to 0.25 s a round | 0.02 s |
| The barrier stopped at a gap of 0.03, with prices cents off. | It always goes on to 10⁻⁵, and then passes at most four bounds in a step. That deleted two rules for when to end. | a storm's four rounds: 52 iterations, 721 steps, 7.05 × 10⁹ | 85, 293, 4.76 × 10⁹ |
| | | the calm whole market: 12 iterations, 100 steps | 18, 23; the same work |
| After a barrier, limits that are out by watts move their multipliers by hundreds of dollars. A sprint did not see the offers that this passed, and undid the barrier's work. | Such a step looks at every offer. | congestion's first round: 176 steps | 101 |
| | | the storm's four rounds: 322 steps | 212 |
| The step that follows a narrowing ended at the first flat offer to leave, which threw hundreds off the margin. | No single offer ends it. A stage in which no offer strays far is then the last, which spares a factor. | 61 more steps | 2 |
| The factor was decomposed, solved and amended on one core. | Bands and strips on all cores. A new factor also replaces many amendments sooner. | congestion's third round, from barrier to end: 1.14 s | 0.77 s |
| The take-back priced each mover through every row, thousands of rooms among them. It measured the point's own flows and prices again in each solve. | It prices through the buses, measures once, and keeps only the rooms that can move. | four solves in a shortage: 0.20 to 0.25 s | 0.12 to 0.14 s |
| Its Gram and Schmidt went row by row. | Panels of 32, by products of matrices. | 1,970 rows: 2.0 s of one core | 1.1 s |
| Late rounds mostly lacked a few loads, whose price had jumped by thousands behind a new limit. A late round widened only the generators' window. | It widens the penalties' too. Their prices are public. | two storms and shortages at 25,000 buses: 8 and 9 rounds | 4 and 7 |

That last change cost one round in one of the seven hard intervals that we compared.

Holding a unit was not the cause in the take-back, as [hard-markets](hard-markets.md) supposed. All but one of the take-backs that we saw factored once.

## Together, on quiet cores

    internal/lab/scale -witness WORKLOAD

This is `515aba9e` without and with these changes alone, on eight quiet cores, three times each in turn. The seed, 90417, was new. The figures are an interval's seconds, and the answers were not judged.

| interval | rounds | the leader | a witness |
| --- | --- | --- | --- |
| congestion | 5 | 13.3 to 14.4 → **7.4 to 8.1** | 1.0 to 1.2 → 0.9 |
| a storm | 7 → **5** | 4.5 to 5.3 → **3.4 to 3.5** | 0.7 → 0.4 to 0.6 |
| a shortage in the whole market | 3 | 4.5 to 5.0 → 3.7 to 4.4 | 0.4 → 0.2 to 0.3 |
| the whole market, calm | 2 | 1.8 to 2.1 → **1.3 to 1.5** | 0.4 to 0.7 → 0.3 |
| the same | 1 | 0.9 to 1.0 → 0.7 to 0.9 | 0.35 → 0.2 |
| the whole market, cold | 10 | 4.6 to 7.2 → 3.9 to 4.3 | 0.9 to 1.7 → 0.8 |
| the bare grid, calm | 2 | 0.4 to 0.8 → 0.4 to 0.5 | the same |
| the bare grid, cold | 10 | 2.8 to 5.3 → 3.2 to 3.4 | the same |

So a round of congestion is still five times its floor, and the bare grid's cold start may be a tenth slower. The shortage's cost differs by $1.42 in $465 million an hour. That led to
[an older bug in the take-back](../bugs/market/cut-take-back-follows-the-start.md).

Fourteen more days at 10,000 and 25,000 buses mixed storms, splits, lower ratings, shortages and thousands of tied offers, most with the whole market. None ended in a central solve, in one process with a replica's limits on work.
The last four had all the changes, and the outside judge passed their 20 intervals. `bench/leak` has the same figures as before on `goc10000-400` and its congested twin.

## What lost

| try | result |
| --- | --- |
| Starting every warm market about its last amounts | At 10,000 buses five of seven days took more work, up to a half more. A thousand tied offers are better left on their true slopes. |
| The same, with no barrier, after a round that took aggregates | 1,300 to 2,700 steps. The barrier is the method for any change that is not tiny. |
| Ending a recalled market's stages once one takes few steps | With 8,000 tied offers, 623 steps against 201. |
| Gondzio's centrality corrector | 87 iterations and 31 more solves, against 95. Three of six markets took more iterations. |
| A first gap of 100 in late rounds | 103 iterations against 71. That is the third time that it has lost. |
| A first step that brings back the offers which the barrier has marginal | No fewer steps. Limits that depend on each other end it at once. |
| Taking the whole step after a narrowing, with no search | 3,058 steps against 1,297, where offers are tied. |
| A barrier that finishes only where 100 islands have losses | Not needed, now that every barrier does. |
| Bidding each load from 10% of the shortage price | A storm took 5 rounds for 7, but every calm interval had 26,000 bids for 7,200. |
| Bidding all of a region's loads once it lacks any offer | 3 rounds for 4 in one storm, and twice the bids in cold starts. |

## What stands in the way

- **Rounds.** A storm takes five to seven, since each finds pairs and offers that the last had no reason to know. Each but the smallest needs a barrier of 15 to 30 iterations.
- **An iteration takes 20 to 28 ms, against a floor of 5.5.** No function has a tenth of it, and it waits for memory.
- **About 50 steps follow a barrier in congestion.** Two dozen limits depend on others but for their relaxations, and each takes two steps to sort out. They are independent, and could go together.
- **Islands that have losses** are not cleared apart, and take a step each. With 1,490 of them a round takes 300 to 500 steps.
- **HiGHS is still ahead at 9,000 buses.** On a core each, the median of twelve warm intervals was 0.51 s against 0.27. Of ours, the auction is a fifth. The witness, the last screening,
  the briefs and the audits take 0.2 s, and the leader's screening and checks as much as its auction. So an auction that took no time would leave 1.5 times. HiGHS's own screening, which the comparison leaves out, is 0.2 s.
