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

## What is left

Five of 2,500 such pools still differ, by 0.3 to 50 W, though no price did. So do two of 20,000 markets of three units, by 5 W.

- In the one that was read, a room was 0.3 W from full. The take-back holds a unit at its own limit, but cuts its causes at a room that has no price. To hold it there, an update would need a room that has a price only in the take-back.
  `TestBidsAndACentralSolveAgreeWhereEveryOfferTies`
- By reading only: a witness lets a central solve differ from its own by 10 kW a unit among equal offers, so a leader could put such watts there on purpose. Witnesses would have to demand the same bits.

Telemetry removes both, since the unit then does not start from its set point.
