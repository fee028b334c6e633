# A region's range of loss factors was believed

**How it showed.** A region opens with a wide range of loss factors, and bids with its true ones. It then publishes an inside price that is off by 20 times the price of energy, and nobody objects.
No other region's price, output or exchange moves.

**Found by.** [An attack on the market's cures](../../reviews/attack-market-cures.md#a-tighter-bound-on-false-loss-factors). We first took it for a limit of any design.

**Cause.** A stand-in has the region's lines but not their loss slopes, so nobody can work out its factors. Its loss parts were held only to the range that it states.

A false resistance or point is another matter. Like a false load, it agrees with everything else that the region signs, and nobody can see it. A point has the bounds that a load has: a hard one, and the operator's own `max_flow_mw`.

**Fix.** The published parts imply a factor for each bus. Those, times the stand-in's injections, must now give the losses that the round counted, to 0.01 MW and their rounding.
Two false parts that offset each other still pass, as does one at a bus that injects nothing. But [false points give those too](../../decisions/losses.md#the-loss-parts-inside-a-region).

**Test.** `TestAFalseRangeOfLossFactorsAloneMovesNoInsidePrice`.
