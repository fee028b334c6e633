# A region's range of loss factors is believed

**How it showed.** A region opens with a wide range of loss factors, and bids with its true ones. It then publishes an inside price that is off by 20 times the price of energy, and nobody objects.
No other region's price, output or exchange moves.

**Found by.** [An attack on the market's cures](../../reviews/attack-market-cures.md#a-tighter-bound-on-false-loss-factors). We first took it for a limit of any design.

**Cause.** A stand-in has the region's lines but not their loss slopes, so nobody can work out its factors. Its loss parts are held only to the range that it states.

A false resistance or point is another matter. Like a false load, it agrees with everything else that the region signs, and nobody can see it. A point has the bounds that a load has: a hard one, and the operator's own `max_flow_mw`.

**Fix.** Still open.

| option | its cost |
| --- | --- |
| Send each line's slope with the stand-in, and work out every loss part from those | Not built. A number for each line in every interval, and a solve for each region at each replica. It leaves only false points, which also move the liar's own dispatch. |
| Cap a factor at 1 | It only bounds the lie, and leaves out a region whose valid data pass the cap. |
| Enrol the resistances | It cures little: a point may be 100,000 MW, which gives an ordinary line the steepest valid slope. |

**Test.** `TestAFalseRangeOfLossFactorsAloneMovesNoInsidePrice` is expected to fail.
