# A take-back that is cut depends on where the auction started

**Open.** It was found by comparing two programs' dispatches, while [large clearings](../../decisions/large-clearings.md) were made faster.

    hard.py 70k+ramps=1+reserves=5+losses=30+curves=64+trip=15 W --seed 90417 --intervals 4

We solved that in one process with `515aba9e`, and again with one line changed, so that a warm round starts from no multipliers, as a new leader's may.

| the largest difference | interval 2 | interval 3 |
| --- | --- | --- |
| a bus's price | $0.07 | $0.17 |
| a shadow price | $0.09 | $0.27 |
| an output | 3 kW | 5 kW |
| violations listed | 22 more | 34 more |

The faster auction differs from `515aba9e` by up to $0.20 in those intervals. In the shortage that follows, its prices are the same, and a region's settlement differs by up to $510 an hour.
A leader chooses its start, so it has this choice. In one calm pair of intervals at 10,000 buses and one at 25,000, the two starts agreed to 10⁻¹¹ MW and in every price.

## What we know of the cause

The two runs price different numbers of rooms. A full room whose bids are all at their ends has a range of right prices, and the auction leaves it at one end of that. In one such round the take-back met 120 to 170 breaches
of offers' prices. [Repricing the still rooms](../../../internal/power/solver/takeback/rooms.go) left a few. No cut ended those, and after five tries nothing was taken back. Full lines magnify the watts and the tilt that then stay.

We suppose that the rest are in rooms which have a mover, and so are not still, but depend on another room of their plant. We have not confirmed that.

## A cure to try

Give the rooms prices that follow from the buses' and the requirements' alone, before the take-back. Or bound each plant's move as a whole, so that its rooms' prices play no part. That would also spare ten of its fourteen solves.
