# One region's capacitor can have a neighbour's lines not held to conceded outages

**How it showed.** [A review](../../reviews/attack-cures-and-speed.md) played the first attack that [the decision](../../decisions/magnified-outages.md#what-a-liar-might-try) had listed.
A region tunes a loop to a magnification of 900, which is allowed, and rates 4,001 lines of its own at 1 MW. All 20 listed outages of its neighbour, which has no capacitor, were then conceded
on every line. Nobody is left out, and no replica lies. Without those ratings all 20 are checked.

**Cause.** The bound of 10 is on a factor that any region on the loop can raise, and the same region can supply the stall.

**What is cured.** Pairs are let go [only where the flood is](../../decisions/magnified-outages.md#only-where-the-flood-is): `TestARegionThatFloodsItsOwnLinesLeavesItsNeighboursGuarded`.
The tuner can put the stall on the neighbour's lines instead. That region then [lists every line that is over](../../decisions/magnified-outages.md#listed-and-not-counted), and its agent checks the list:
`TestAPlainNeighbourThatOneRegionFloodsHasEveryOverloadListed`.

**Long prices, and many pairs of one outage, are cured too.** A phase shifter kept 600 of the neighbour's lines over whatever the outputs were. The true prices were then about 10¹⁰ a MWh, for which a dispatch had no digits.
[It has them now](../../decisions/long-prices.md), and `TestATunerCannotCostAPlainNeighbourTheOptimum` passes.

**Format 4 floods nobody.** A flooded dispatch is not the market's optimum, so [every pair is priced, or the interval is refused](../../decisions/no-limit-let-go.md). The rest of this page is about format 3.
`TestThousandsOfMagnifiedOutagesAreAllPriced` prices 4,018 pairs in 1.7 s. `TestTheRoundingOfPricesAtAHighCapFloodsNobody` also needed a third way to state the prices, which leaves them as the solve found them.
The other two carried the rounding of a shadow price of 2 × 10⁹ into a region whose prices were ordinary. The cost is that [a tuner can stop a pool](tuner-stops-the-pool.md).

**A needless flood, also cured.** Without the shifter the optimum has ordinary prices, and yet the central solve failed its own exact checks and flooded the region. We had wrongly put that down to the prices' length.
Rounds of bids kept every pair on such data, so whoever forced the central solve chose between $16.67 and $23.33. The method stopped once each idle limit's price was under 10⁻¹², and then dropped those. Times 599 near twins and a factor of 9,000, that was more
than an offer's price may be out by. Its bound is now divided by the largest factor, if that is over 10, so no other grid's figures change. `TestOneRegionCannotHaveAPlainNeighboursLinesFlooded` passes, with every pair held.

**A second one.** A row of 4,100 lines at a factor of 50 was flooded by number, though its tightest line holds the rest. Bids priced it at $23.42, and a forced central solve at $10.
Beyond those of 16 outages, the solve takes in only the worst 1,333 magnified pairs on its way, and as many more at each optimum. So a flood by number takes pairs that are still over at three optima. A true one took 3.9 s in its test, and 3.2 before.
`TestWhoeverForcesTheCentralSolveCannotChooseAFloodByNumber` has it. We have no proof that bids can never finish what floods the central solve.
