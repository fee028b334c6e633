# A liar's held island can have the interval refused

One in [7,800 draws](../../decisions/held-slips.md) of a hostile region's figures found it. `TestAHeldIslandOfALiarCannotHaveTheIntervalRefused` is expected to fail.

The region states vast figures, has a piece with no tie, and then stays away. The central solve prices that island at 10¹⁹ to 10²¹, which no dispatch can carry, and names no suspect.
Nothing on it can move, so we suspect that its price runs away on the rounding of its held balance. That is not confirmed.

**A later trace.** In each failing solve the island's balance has given way by its whole 4.7 W. `whole.go` caps the price of a rating, but not this one, and the failure names no suspect. The imbalance was not measured.
