# Refusing an infeasible interval

## The problem

Generators stand in as unbounded straight lines, so the coordinator's market nearly always clears, and
infeasibility shows only as prices that run away. The prototype refused at a price of 1e12 or at the
round cap. That names no cause, cannot be checked by a witness, and would refuse a feasible interval
that is merely dear.

## What we chose

A refusal is a proof. Once a multiplier reaches $100,000/MWh, each region adds its *reach* to its
report: the least and most that each of its pieces can export, and the most that it could earn at the
prices just sent. The first shows an island that cannot balance, to the MW. The second completes
Farkas's lemma with the runaway multipliers as weights: it names the lines, and gives a lower bound on
their total overload. The leader waits until that bound is within a quarter of its own estimate.
A witness redoes the sum from the signed reports.

The costs: a reach reveals a region's spare capacity, though only when prices have run away; and the
proof for lines needs everyone's answer to one update, so rounds then wait for a straggler.

## The ceiling on multipliers

A limit gives way at some multiplier, so that every market clears. We tried three ceilings on four
infeasible variants of the congested 10,000-bus grid in 400 regions (rounds, and total time to solve):

| ceiling | +4,096 MW at one bus | +1,024 MW there | +13 MW at every load | +6.5 MW at every load |
| --- | --- | --- | --- | --- |
| fixed at 1e11 | 1, 3.8 s | 1, 1.6 s | 1, 7.7 s | 2, 2.3 s |
| fixed at 1e4 | 1, 0.04 s | 2, 0.07 s | 1, 0.07 s | no proof in 200 |
| **1e5, then 30 times the last peak** | 1, 0.09 s | 2, 0.35 s | 1, 0.14 s | 2, 0.22 s |

We had expected a high ceiling to be harmless. But at such prices the linear models promise absurd
outputs, and the active-set method pivots through one overloaded line after another. A low fixed
ceiling is quick, but a small miss needs a high price to outweigh ordinary costs. Each variant is one
constant in `newMarket`.

## How close to the edge it works

We bisected a load (one bus up, one down, all up, all down) towards the edge of feasibility. Every
step had to end in an answer that passed an independent check, or in a proof that a new witness
accepted.

- 1,500 random grids, to within 1 MW: none undecided. The slowest refusal on a grid took 5.3 rounds on
  average. On one grid a feasible step took over 40 (136).
- 400 random grids, to within 0.01 MW: three ended at the 200-round cap, and six more had a step over
  40 rounds.
- The 10,000-bus grids, to within 0.5 MW: refusals took at most 33 rounds. With all loads raised on
  the congested one, the last feasible step took 181 rounds and the next was undecided.

The slow and undecided steps that we looked into had prices above $1,000,000/MWh, and missed or cleared
a limit by well under a kilowatt. An undecided interval is refused at the cap, without a proof.
[real-grids.md](real-grids.md) has later figures, from published grids.

Two things failed on the way. Slopes that stayed at a million in cheap regions, while others fell to
1e-9, made the coordinator's steps vanish in its own damping; both bounds now fall with the pool's
peak price. And a line that was over by 30 W at the ceiling once counted as settled, with a price of
billions; a round with a multiplier at the ceiling is now never the last.
