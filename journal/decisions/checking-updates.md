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

## Runaway prices

At first every bus's tolerance was 1e-12 of the largest price in the pool. We wrote that a lie of $0.05 would be lost
in it "only in an infeasible interval", and were wrong: one agent's absurd report drives prices to 1e11 at will, and a
leader can then lie to regions whose prices are ordinary. The simulator [found that](referee.md). The check of borders had
the same gap, by which a shadow price of 4.5e8 on one tie hid $0.001/MWh in a dispatch.

Now 1e-12 applies only up to 1e5 $/MWh. Beyond that, a bus is allowed 2e-15 of the largest price in its own equation,
which is about ten times what a float64 can hold.

| | before | now |
| --- | --- | --- |
| lies of $0.0625 to a region with ordinary prices that were not proven, in 1,000 grids with an absurd report | 669 of 1,221 | 0 of 1,232 |
| of those grids, how many an honest leader could not clear | 0 | 0 |
| an honest leader's largest excess, in 91 rounds above 1e6 $/MWh on 1,500 overloaded grids | 0.00015 | 0.035 |

## What it cannot see

A hostile region with huge slopes widens the tolerance on the balance. And a leader can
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

## Lies that leave no proof

This is the list for format 3. Format 4 [names most of them](../bugs/consensus/lies-that-leave-no-proof.md).

- **Nobody can know what a silent agent received.** A lie to an agent that is late or cut off is never acted on, and cannot be inside a dispatch that it signs. But that round may be
  certified for the others. The proof comes only when the agent next reaches an honest replica, which remembers each replica's last 4,096 headers, in memory.
  If a lie arrives just after its turn has ended, the next leader may begin one round before the proof is out.
- **A liar need not leave proof.** It can use another round number for each victim, withhold what the witnesses need, or stay within the gap that is left for rounding. Nobody acts on such a round,
  and the leader loses its turn, but it is not named and leads again once all the others have. The same goes for some lies about N-1 pairs: one in a central solve, one about a bridge, a closed breaker or a named contingency,
  an error in a factor of under about 10⁻⁸ (more in a large network), and a pair across regions that is kept out of the rounds, unless the leader then signs a dispatch that breaks it.
