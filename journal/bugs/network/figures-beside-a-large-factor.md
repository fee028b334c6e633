# Flows and prices miss their tolerances beside a large factor

**Open, and mended in part.**

**How it showed.** Beside an N-1 factor of 9,000, a price of $32 billion was out by $0.27. At 90,000 one was out by $800. Beside factors of millions, flows missed by up to 0.4 MW.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** There were two, and the tests' judge added rounding of its own. It now keeps 200 bits near resonance.

| cause | fix, under format 4 |
| --- | --- |
| The factor came from the equivalents, and magnifies their rounding. | The central solve works out any factor over 100 from all the regions' lines, with 32 digits (`contingency/whole_grid.go`). A round of bids that prices one counts as a close call. |
| A held line's limit rounds its flow to 0.06 W, if it has no rating. | Above a factor of 10,000 the central solve adds back what that lost. [Now nothing is lost](held-twins-that-differ.md). |

That price of $32 billion is now right to the cent, and the miss of $800 is $0.012. Of 2,056 dispatches of small grids that were tuned to within 10⁻³ to 10⁻⁷ of resonance, 11 were wrong.
The first fix left 8, and both leave 4, which are two grids whose outage is not guarded against. The same number of intervals fail as before.

**Cost.** Such an interval discloses all data. Agents still have only the equivalents, so they allow such a pair the difference: 2 × 10⁻¹⁴ of its flow times the outage's gain, and above a factor of 5,000 also 0.24 W times the factor.

**Test.** `TestALongPriceIsRightToTheCent`, `TestAPairWithAFactorOfMillionsIsRightBesideAHeldRegion`.

## Named contingencies

The same fix first had an honest region left out, since agents held a named contingency's shares to the bit. Where the largest is over 50, they now allow each 2 × 10⁻¹⁴ of it, times the larger of it and the outage's gain.
The central solve inverts the matrix of all the branches that open with 32 digits, and one branch is the simplest case of that.

We tuned small grids to resonate after the loss of one to three branches, and put rows of up to 600 lines beside factors of up to 210,000.
Before, 4 dispatches of the grids were wrong, 6 of those that open a breaker, and 22 of the rows. Now none is, and the same intervals fail as before. Witnesses took each of 148 proofs of infeasibility.

**Cost.** Such an interval discloses all data. Replicas that all lie can misstate a share by that allowance, which is 5 × 10⁻¹⁰ of a factor of 27,000, and more if the contingency all but splits an island.

**Test.** `TestALongPriceOfANamedContingencyIsRightToTheCent`, `TestNoRegionTakesALargeShareOfANamedContingencyThatIsOffByMoreThanRounding`.

### Beside a very short line

That allowance had honest regions left out, so that every interval was refused. A differential fuzzer found it in 2 of about 2,250 tuned grids, each with a line of 10⁻⁵ pu. One share of 2,258 was off by 2.0 × 10⁻⁷, and 1.0 × 10⁻⁷ was allowed.

The allowance counted only the equivalents' rounding. Gains of up to 1,000 are not sharpened, so they also have that of the skeleton's solve, which a very short line magnifies.
Those shares now also get what one branch's factor does: 10⁻⁸ of the largest, times the gain (`shareTolerance`). So do those of a contingency that opens a breaker, whose gain counts as 1.
We measured about 670 shares in 1,900 tuned grids with lines down to 10⁻⁸ pu. Sharpened ones used at most 8% of the old allowance, and keep it. The others used up to 117%.
A larger constant would not do: the grid above needs 4.0 × 10⁻¹⁴, and a test demands that 3.7 × 10⁻¹⁴ is refused at a factor of 27,000.

**Cost.** Where the largest share is over 50 and the gain at most 1,000, replicas that all lie can misstate each share by up to 10⁻⁵ of the largest. That moves a price by about that part of what the pair adds to it: $14 of $4.5 million at a factor of 2,258, a gain of 318 and a cap of $2,000.
They [already could](../market/choices-of-replicas-that-all-lie.md) with one branch's factor. It is far more than rounding needs. The pair's flow is held to the same tolerance as before.

**Test.** `TestALargeShareOfANamedContingencyBesideAVeryShortLineLeavesNoRegionOut`, `TestOnlyALargeShareWhoseGainsWereNotSharpenedMayBeOffAsOneBranchsFactorMay`.

## What is left

**A named contingency that loses a unit.** Its shares also depend on how every region picks that up, which the whole grid does not work out. That was not tried. `TestALongPriceOfANamedContingencyThatLosesAUnitIsRightToTheCent`

**Prices of over 10¹¹.** We also built exact sums of the shadow prices, and the miss stayed at $0.011. So we take the rest to be the rounding of an equivalent of 600 lines.
In rational arithmetic, the last bit of the capacitor moves that price by over $10. To refuse it would undo [another fix](held-row-prices-a-neighbour-out.md). `TestAPriceOfHundredsOfBillionsIsRightToTheCent`

**A loop that cancels to eight digits.** Every party takes that outage for one with no power flow, since the equivalents cannot tell more. It is published as unchecked.
The whole grid has the digits, but no agent could check them. A refusal was not built: the same test fails for [a line that is nearly a bridge](line-that-is-nearly-a-bridge.md), which any member can have. `TestAnOutageThatCancelsALoopToEightDigitsIsGuardedAgainst`
