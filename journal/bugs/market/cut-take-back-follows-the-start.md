# A take-back that is cut depends on where the auction started

**Open in part.** What we measured is cured. A take-back that a plant's own bounds must cut still depends on the start.
It was found by comparing two programs' dispatches, while [large clearings](../../decisions/large-clearings.md) were made faster.

    hard.py 70k+ramps=1+reserves=5+losses=30+curves=64+trip=15 W --seed 90417 --intervals 4

We solved that with `515aba9e`, and again with warm rounds that start from no multipliers, as a new leader's may. Prices differed by up to $0.17, shadow prices by $0.27 and outputs by 5 kW.
A leader chooses its start, so it had this choice.

## The cause

Before their take-backs, the two starts' prices agree to 10⁻⁹. Only the rooms' prices differ.

A unit that offers both regulation and spinning reserve often fills three rooms: its ramp for five minutes, its ramp for ten, and its capacity. Its output and its spinning award are then marginal, and its regulation is at its bound.
Two marginal bids do not fix three prices. From a cold start the auction left them where regulation is just content, and the least rise of the bus's price passed for a jump.
We repriced only rooms that had no marginal bid, and each of these has one. So the take-back was cut, in the end to nothing. Full lines magnified the watts and the tilt that stayed.

## The cure

A take-back may [move a plant's rooms' prices](../../../internal/power/solver/takeback/rooms.go) in any way that none of its marginal bids feels. The rule for rooms with no such bid is a case of that, and is gone.

We solved each closing round's market from both starts:

| | interval 2, before | after | interval 3, before | after |
| --- | --- | --- | --- | --- |
| the largest difference in a boundary bus's price | $0.09 | $2 × 10⁻¹⁰ | $0.14 | $8 × 10⁻¹⁰ |
| the same, in what is taken of a bid | 3 kW | 10⁻¹¹ MW | 5 kW | 2 × 10⁻¹¹ MW |
| solves in the cold start's take-back | 8 | 2 | 17 | 2 |

In intervals 1 and 4 the starts now agree as closely. `TestATakeBackDoesNotDependOnWhereTheRoomsPricesWereLeft` has the same plant on two buses.

## What is left

- If no prices of its rooms content a plant, the take-back truly crosses a jump, and must be cut. The cut is measured from the prices that the auction left. So it can be deeper than it need be.
  `TestATakeBackThatAPlantCutsDoesNotDependOnItsRoomsPrices` shows 2.6 W and $0.00003. Full lines could magnify that. None of the four intervals above has such a cut.
- By reading, a full room that the auction left with no price cannot be given one. That matters only if another bid of the plant is also within the take-back's move of its offer.

We had a plant that cannot be contented [keep the nearest prices](../../reviews/twenty-five/keep-the-rooms-prices.patch), where it undoes them. Two of the test's three starts then agreed. The one that leaves a room with no price was still 0.5 W apart, so the leader keeps a choice.

To cure both, give the rooms prices that follow from the buses' and the requirements' alone, and have witnesses insist on those. An amount that rounding has left beside its bound must then count as at it:
the two starts differed by up to 83 marginal bids.
