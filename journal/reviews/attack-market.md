# An attack on reserves, losses and lost units

This was a short reading of the checks by someone who wrote none of them, with two attacks. Both worked, so expect more. It does not stand for a whole audit.

## Found

1. **A loss part hid any inside price. Mended.** An agent adds $100,000 to the price at its generator's bus, and as much to that price's loss part. The dispatch is saved, with $63.6 million an hour for its units.
   `CheckPriceRange` bounds each price less its loss part, and only the boundary's parts were checked. Exchanges use no inside price, but statements do.
   Each part is now [held to the factors that its region opened with](../decisions/losses.md#the-loss-parts-inside-a-region). `TestALossPartCannotHideAnAbsurdInsidePrice`
2. **`max_offer_price` let any price of reserve through. Mended.** An agent whose bound was $1,000 took $12,000 in place of $12. `TestAMistypedPriceOfReserveIsTurnedAway`
   The pool's own cap on offers did not apply to reserve either. `TestAPriceOfReserveKeepsToThePoolsCap`

## Tried, and held

Nothing else was run.

## Only read

These showed no fault: the tallies of reserves and losses, a reader's sums of both, a unit's own price and lead, the range of `grid.IsLead`, and the entry of awards in a statement.

These were suspected. [A later attack](attack-reserves.md) confirmed the first three.

- `checkFleet` allows rounding in proportion to angles that the replicas choose. The ground and each bus's balance seem to pin those, but no weak link was tried.
- A stand-in outlasts an amendment that renumbers the zones, or swaps two products of one direction and time (`keepsProducts`). Its held obligations would then be charged under the new meaning.
- An award is bounded only by `2*MaxMW` in what is published, and no reader can compare it with its unit's size. Unlike an inside price, it enters a settlement between regions.
- `LossAccount.Check` takes any island's price of energy for any bus. Only the replicas match the two.

## Not examined

No attack was made as a leader or as all the replicas, and no pool of processes was started.
The dockets of named contingencies, HVDC links, a false `pmax`, the central solve, equal answers and features in combination were not examined.
