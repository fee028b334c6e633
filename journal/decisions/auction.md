# Clearing bids: Newton's method, with a factor that is kept

## The problem

The leader must clear 1,000 to 11,000 bids against up to 700 binding lines, exactly, in much less than the rounds that
this saves. Flat offers are [tilted](bids.md#equal-offers) by only $0.000002/MWh, so slopes span nine decades. Plain
rounds cost the leader 1.4 to 4.4 s of one core for a warm interval on PGLib's `8387_pegase`, and the prototype's ADMM in
memory was reported to cost more.

## What we chose

Newton's method on the multipliers, with an exact search along each direction. The Cholesky factor is amended for each
offer or row that comes or goes. Prices and flows come from two sparse solves in each iteration, so no matrix of lines by
bids is ever formed. An interior-point method was not built: it cannot start warm, and each of its 20 or so iterations
would cost a new factor.

Most of the work went into the order in which things may change. These are iterations for each of `8387_pegase`'s warm
intervals 3, 5 and 6. The last two follow outages and changed offers.

| rows are admitted | a step ends | 3 | 5 | 6 |
| --- | --- | --- | --- | --- |
| 20 in every iteration | where it stops paying | failed | failed | failed |
| 1 in every iteration | where it stops paying | 134 | 362 | 1,063 |
| 1 in every iteration | once a flat offer has left the margin | 74 | 395 | 596 |
| 20, once the others are solved | where it stops paying | 113 | 371 | 768 |
| **20, once the others are solved** | **once a flat offer has left the margin** | **80** | **335** | **707** |

The last row took 2.1 s for interval 6 and the third took 3.2 s, because it lets go of fewer rows. (The first row's failures
may also have been the overflow described below.)

**Keeping the factor between rounds** [is gone](auction-speed.md). It was worth less than we expected, since within a round it is kept anyway. It was reused
when the same rows bound, and offers were recognised by their columns. The leader's milliseconds on one core, for five warm intervals:

| | a new factor in each round | kept |
| --- | --- | --- |
| `goc10000-400-congested` | 98, 100, 152, 49, 123 | 90, 55, 89, 33, 80 |
| `8387_pegase` | 136, 163, 83, 390, 713 | 95, 102, 53, 361, 667 |
| `8387_pegase__api` | 174, 92, 113, 124, 374 | 179, 93, 138, 186, 619 |

Those are single runs on a busy machine. A second run of the last row, with the factor kept, gave 112, 54, 80, 175 and 454.

## What failed

- **Raising a pivot that rounding had made too small,** as the plain solver does. The next rows overflowed. Now the factor is
  computed again, with more damping if it must be.
- **Ending a step exactly where an offer leaves.** Two offers at their ends then stopped every step after 1e-18, for 660,000
  iterations. The step now goes on for 1% of the offer's range, and iterations are bounded as well as multiplications.
- **Ignoring gains that are within rounding.** Rounding along a direction in which nothing answers then hid a real breach of
  3e-7 MW. Such a step is now taken, but is not stretched.
- **Plain steps where damping outweighs the true response.** They zigzag. Conjugate gradients, with the last point, took the
  failures on awkward grids from 14 in 18,000 intervals to 7 in 36,000.
- **Long steps on a new pattern.** While the prices of an infeasible interval ran to 9e7, each such step overshot the breaches
  that it could mend and pushed an offer off the margin, for thousands of iterations. Five refusals on PGLib's grids fell back to
  plain rounds for that. The first step on a pattern is now at most Newton's, and one does.
- **Softening the offers first,** so that each spans $10, then $1, and so on. With ten steps on every unit and loads up by half, it cut
  the iterations on `goc10000-400-congested` fourfold, but each then needed dozens of amendments. The work fell by a tenth, and the
  worst auction's by a third, and on `8387_pegase` the cold interval got slower. It is in [auction/soften.patch](auction/soften.patch).

## What is still slow

An infeasible interval under hard limits can take thousands of iterations at the ceiling. On `4661_sdet__api` a refusal costs the leader 5 s,
where plain rounds took 0.7 s in all. A jump of a quarter in every load, with stepped offers and 500 binding lines, costs 4 to 8 s.

## Hostile bids

A region has at most as many bids as generators. Both tries at an auction share one budget, and if that runs out the leader
asks for plain rounds, which a witness countersigns only if its own try fails too. We gave one region of
`goc10000-400-congested` blocks of 10,000,000 MW with the steepest slope allowed and footprints of up to 1e7, in 16 ways. The
leader's solves for the interval took at most 5.3 s and a witness's checks 2.3 s, on an overloaded machine. Each interval was
saved with the right answer, and none needed the regions' data. The budget has since been doubled, for the sake of stepped offers,
so those times may be twice as long.
