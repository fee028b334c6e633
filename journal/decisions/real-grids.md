# The optimiser on published grids

## The problem

The optimiser had met three published grids, our synthetic ones and small random ones. One answer was
known to have been wrong: with a load 1 MW short of infeasible, a price of $81,064 was off by $0.40.
A later change made it pass, but had left the cause in place.

## The sweep

We took 119 cases of PGLib-OPF, typical and `__api`, from 3 to 10,480 buses. The 13 files over 4 MB
(13,659 buses and up, and the typical `9241_pegase`) were not to be had, so above that size we have only
synthetic grids. `1803_snem` has zero reactances, which we refuse; they became 0.0001.

Each case got eight intervals: as published; loads moving 0.5 to 2% in four zones; a large generator
out; lines out; leaves cut off as islands; a fifth of the offers changed; a huge load at one bus; and
that undone. It was split into 4, 40 and 400 regions, by its areas, and into very unequal regions in
many pieces. Every update was checked by a witness, every result by its regions and by our independent
optimality check, and every refusal's proof by a new witness.

| without the two `8387_pegase` | before | after (new random changes) |
| --- | --- | --- |
| runs of eight intervals | 519 | 519 |
| feasible intervals that never converged | 6 | 0 |
| cold rounds: mean, worst | 16.5, 200 | 14.9, 37 |
| warm rounds: mean, worst | 8.7, 200 | 8.2, 31 |
| feasible intervals over 30 rounds | 35 | 4 |
| rounds to a refusal, worst | 11 | 21 |

The typical `8387_pegase`, with flat offers and 680 binding lines, never converged. It and its `__api`
case now take at most 25 rounds in 40 or unequal regions.

The outside judge passed one partition of each case: 769 dispatches and 183 refusals. Its largest
price difference was $0.0098, on `2746wp_k__api`, where our prices solve the optimality conditions in
extended precision to six decimals. With one to four regions absent in turn (97 cases), every interval
was feasible or provably not, in at most 30 rounds. With answers six rounds late, all converged: a warm
interval took the time of 25 rounds on average and 87 at worst. Four hard cases passed as drills, three
of them with a killed or lying leader, cut-off regions or a straggler.

## What failed

**Sensitive prices.** We solved the wrong answer's equations in extended precision: the judge was right.
The stopping rule bounds a mismatch in MW, and near the edge of feasibility one watt moves a price by
cents. On a three-bus grid whose price is known in closed form we were off by up to $0.11. Requiring
prices to stop moving would never end, because prices that are not unique wander by dollars. Now the
mismatch allowed falls with the square of the peak price, from $1,000 up, for a few rounds at most
(`pricesInDoubt`). The two prices that were wrong are right to five decimals.

**Rounding in large regions.** A supply line was evaluated at the whole price, so a slope of a million
magnified the rounding of the region's own solve. The region then flattened its slopes, and stalled.
Prices are now measured from the last update, the report is made exact there, and a region with more
than 20 generators gets a share of the mismatch in proportion.

**Offers that are all but tied** trade output by slope times their difference in each round. Two offers
$0.000003 apart ran into the round cap. A generator that keeps moving one way may now be a thousand
times steeper (`creeps`).

**Large regions were slow**, and could fill their list of watched lines with ones that had emptied. They
now let those go, and factor their slopes by reflections on several processors. The congested 10,000-bus
grid as one region fell from 13.9 s to 1.3 s, and its report from 6.5 to 1.4 MB.

**Dear offers.** The neutral slope swept a generator's range over $7, whatever its offer. It is now 30%
of the offer if that is more. The congested grid with all costs flat fell from 37 rounds to 23. With the
rule applied only to the cold start it took 34.

## Fewer rounds: what did not work

We searched 28 constants for 23 generations on 32 workloads. Some were new rules: damping generators
that keep flipping, over-relaxation, other powers of Eps, and warm slopes by margin. On other workloads
cold intervals fell from 14.9 rounds to 13.5, warm ones rose from 8.3 to 8.5, and the 10,000-bus grids
gained nothing. Letting a slope jump when its generator reaches or leaves a limit, or grow faster late in
an interval, gained 2% at most. We kept the old constants: the rounds go on finding out which generators
are marginal, and no constant changes that.

A dot product blocked two by four was only 15% faster. Skipping the zeros of radial lines made the
congested grid's warm solves 1.8 times as fast, and we kept that.

## What is still weak

- Four of 3,384 feasible intervals took 31 to 37 rounds, all on Polish `__api` cases. Harsher variants
  all ended right, but slowly: up to 51 rounds with a quarter of the offers at $9,000, 58 with load
  shedding at every bus and 2% of lines out, and 105 with offers rounded so that hundreds are tied. (The
  last two were measured before the rule for dear offers.)
- We bisected loads to within 0.6 MW of infeasible on 84 cases (3,500 intervals). Eight feasible steps
  took 31 to 39 rounds. One step overloaded a line by 38 W, too little to prove at any price that we
  allow, and was refused at the round cap without a proof. At a peak price of $11,800,000, prices were
  still $0.04 from where more rounds took them.
- A cold start is slow where very many lines bind at first: 4.2 s at 80,000 buses, and 7.8 s end to end
  for `8387_pegase`.

All times are from a busy machine.
