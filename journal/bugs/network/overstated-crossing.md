# An interface whose limits cross was listed with more overload than any region suffered

**How it showed.** One region asked for at least 80 MW on an interface, and another for at most 30. A generator's minimum forced 50 MW through it. That is 30 MW under one limit and 20 MW over the other,
but an overload of 70 MW was listed, and counted in `penalty`. The outputs and prices were the optimum's.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** The flow is [held to the value nearest to zero](../inputs/crossed-interface-limits.md), here 30 MW, by an overload that is least there. So it grows in both directions, while the true one shrinks towards the limit that is passed.

**Fix.** No overload that is paid for can both hold the flow at that value and be true on both sides of it. So the optimiser pays for the same one as before, and the dispatch lists another. The two sums of such an
interface now carry the limits as the regions gave them (`model.Crossing`). A priced sum is at its bound, so its overload gives the flow, and the listing takes the most by which that passes either limit.
Witnesses and agents already make each sum for themselves and compare it to the bit, so a leader cannot misstate those limits. Outputs and bus prices do not change.

**Test.** `TestAFlowThatIsForcedBetweenLimitsThatCrossIsListedAtItsTrueOverload` and `TestALeaderCannotShrinkAnOverloadByMisstatingLimitsThatCross`. The independent check in `internal/lab/gridtest` now demands the true overload too.

**Cost.** Such a sum takes 17 more bytes, in an encoding that format 1 did not have. Any other sum keeps its bytes, and the published document its shape. For such an interval, `cost` plus `penalty` is less than what was minimised.
