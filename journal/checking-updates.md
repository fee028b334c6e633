# Checking an update without blaming anyone for rounding

## The problem

A witness's "contradicts" is proof against a leader, checked years later on another processor, perhaps
one that fuses multiplications and additions. It must catch a price moved by $0.05/MWh in any round,
and never condemn an honest leader, even when a hostile region makes the market ill-conditioned.

## What we chose

We did not build the obvious check, to solve again and compare. The market's solution need not be
unique, and its slopes span 13 decades, so two honest answers can be far apart.

The witness solves nothing. It puts the update into the market's equations, and divides each residual
by 1e-12 times the size of the terms that it summed (plus a small floor). Rounding in a sum is bounded
by that size, whatever the conditioning. The leader runs the same check and issues nothing above 1; a
witness signs up to 2; above 10 is a lie. Eps, the closing hint and the peak price use only sums,
quotients and comparisons, and must match exactly.

We solved 2,302 rounds (public workloads and random grids, some infeasible) in a build without fused
arithmetic and checked them in one with it (`GOAMD64=v3`):

| | |
| --- | --- |
| verdicts other than "follows" | 0 |
| largest excess | 0.01 |
| largest difference between the builds | 0.00003 |
| rounds in which $0.05 on every price stayed under 10 | 0 |

A check takes about 1 ms on 400 regions, and 4 ms on a new solver, since it needs no factor.

## What it cannot see

The tolerance grows with the largest price, so $0.05 is lost in it above some billions of $/MWh, which
only an infeasible interval reaches. A hostile region with huge slopes widens it too. And a leader can
solve sloppily within it, which delays an interval but cannot change the dispatch, because of the next
check.

## The regions' own check

Before signing, each region checks its part of the optimality conditions (0.06 ms for 25 buses, 0.4 ms
for 250). A coordinator could use up every region's tolerance in the same direction, so they are set by
their sum: 2e-6 MW a region, plus the rounding of its outputs, is 0.008 MW over 4,000 regions (one with
more than 20 generators counts as several; see [real-grids.md](real-grids.md)). Limits
hold to 3e-4 MW and offers to $0.000045/MWh. That is a backward error: the dispatch is exactly optimal
for inputs that far from the true ones. Where a kilowatt moves prices by cents, no local check can
promise the cent.

Three honest dispatches failed early versions of this check, and each is now allowed for: an island's
root bus gathers the rounding of all its other buses; series capacitors magnify rounding
([factorisation.md](factorisation.md)); and many tied offers sharing a sliver of load all round to
their lower limits.
