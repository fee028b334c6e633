# An interface whose limits cross can be listed with more overload than any region suffers

**How it showed.** One region asked for at least 80 MW on an interface, and another for at most 30. A generator's minimum forced 50 MW through it. That is 30 MW under one limit and 20 MW over the other,
but an overload of 70 MW was listed, and counted in `penalty`. The outputs and prices were the optimum's.

**Cause.** The flow is [held to the value nearest to zero](bug-crossed-interface-limits.md), here 30 MW, by an overload that is least there. So it grows in both directions, while the true one shrinks towards the limit that is passed.

**Fix.** Still open, and no cure has been tried. No overload that is paid for can both hold the flow at that value and be true on both sides of it. The dispatch would have to list one figure and pay for another,
and the region that lists it would need the others' limits and the whole flow among its signed boundary values. It takes limits that cross, and a held value that costs more than `line_price_cap` to keep.

**Test.** `TestAFlowThatIsForcedBetweenLimitsThatCrossIsListedAtItsTrueOverload`, which is expected to fail.

**Cost.** None so far.
