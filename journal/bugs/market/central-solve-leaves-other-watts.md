# A central solve can leave other watts than the bids

**Open, and mended in part.** It was found by [the attack on reserves](../../reviews/attack-reserves.md).

A leader can have a central solve by stalling. A unit without telemetry ramps from its published output. So if the two solves leave it over 4.7 W apart, and load
then moves by just its ramp limit, the leader has chosen the side of a jump. Honest round data gave $5,000 or $3,667 for energy, $0 or $150 for reserve, and, with no reserves, $10 or $15.

The count is of 1,000 pools like those of `scripts/check-pools`, with harder edges, in which some output differed by over 0.2 W in four intervals.

| cause | cure | pools |
| --- | --- | --- |
| | none | 50 |
| A full room with no marginal bid has a range of prices. At its end, the take-back saw a jump that was not there. | The room's price follows (`takeback/rooms.go`), at first only for bids. | 31 |
| The interior-point method stopped at a margin of $10⁻¹², which along a tilt is 50 W. | An offer's margin counts up to 100,000 times. | 6 |
| Both again: still rooms in a central solve, and the prices of rooms and limits that equal shares just fill. | The same two. | 1 |

The stricter end takes 3% more iterations at 9,000 buses. At first it made one solve stall that had succeeded, so it now yields to the old one when the gap stops falling.

Seven of 2,500 such pools still differed, by up to 50 W. [Equal shares](../../decisions/equal-shares.md) has their causes and cures, and those of a leader that plants watts on purpose.

The take-back at first put back only 800 W a unit. Two 3,000 MW units behind a pair at its $2,000 cap were left 1.2 kW off, and an exact ramp was then priced at $5,000 for $10.
It now puts back [as much as its prices show](../../decisions/equal-shares.md#beyond-800-w). `TestARoundedFactorMovesNoKilowattsAmongEqualOffers`, `TestEqualOffersBehindADearLimitRunAtEqualShares`

Bids could run a unit that asks just the shortage price at up to 134 W, and a central solve at none. A bid's price [had rounded its tilt](../../decisions/equal-shares.md#an-offer-at-the-shortage-price).
`TestBidsAndACentralSolveAgreeOnAnOfferAtTheShortagePrice`

A limit that a flat offer hardly relieves moves that offer far, which an untilted take-back could not do. So one such limit brought back the 800 W for the whole pool.
Under format 4 [a second vector of prices](../../decisions/equal-shares.md#a-second-vector) calls for the move. `TestAnOfferThatHardlyRisesAndIsTakenFarBackLeavesNoEqualOnesOffTheirShares`, `TestAFlatOfferThatIsTakenFarBackLeavesNoEqualOnesOffTheirShares`

One region could also prevent any untilted take-back, with offers that have no room to be evened, or a tilt that cannot be taken out of its prices. Equal offers elsewhere then stayed 65 kW off.
Under format 4 the take-back passes over such a region, and has its prices fall by the others' tilt (`takeback/even.go`). No check is changed. It costs up to two more searches for a take-back.
Of 1,000 pools with such a region, 79 were left off their shares, and 31 still are. `TestOffersThatCannotBeEvenedLeaveNoOthersOffTheirShares`, `TestARegionThatCannotBeUntiltedLeavesNoOthersOffTheirShares`

## What is left

Rounding of over $10⁻⁹/MWh passes for a true difference between offers. At that cap it takes a factor that is wrong by about 10⁻¹².
Very short lines now [keep their digits](../../decisions/equal-shares.md#very-short-lines), and we know of no other such factor.

No more than 800 W a unit is put back if no untilted take-back passes. In the nine of those 31 that we traced, the take-back also moves that region's flat offers far, and the checks let an offer keep another's tilt only if it stays put.
`TestARegionThatCannotBeUntiltedAndIsTakenFarBackLeavesNoOthersOffTheirShares`

We built two looser checks, and [weighed others](../../decisions/equal-shares.md#a-second-vector). Each lets replicas that all lie move over ten times what the bug does, between two equal offers of 3,000 MW that have no such region beside them.

| such an offer may | pools of 1,000 off their shares | what those replicas move |
| --- | --- | --- |
| only stay put, as today | 31 | under 1 kW |
| make any move that `MayMoveMW` allows | 0 | 1.12 MW |
| also [end where its tilted price calls for](../../reviews/twenty-five/follow-the-tilted-price.patch) | 12, and the failing test's is one | 0.66 MW |

The tests of take-backs, tilts and shares all passed the last, since none made up tilted prices where nothing calls for them. `TestReplicasThatAllLieCannotChooseByWayOfMadeUpTiltedPrices` now does.

Bids and a central solve can round differently, so there a leader may still have a choice. Telemetry removes it, since the unit then does not start from its set point.
