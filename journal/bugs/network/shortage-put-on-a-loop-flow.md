# A neighbour's loop flow was shed as load

**How it showed.** The members were 100 MW short. They cut 16.7 MW, and listed 83.3 MW at a gateway whose schedule was 0.

**Found by.** A test of pools beside outside networks.

**Cause.** A gateway's load was a load like any other.

**Fix.** From format 4, only a gateway's share of the schedule gives way at the penalty prices, and the rest at $1/MWh more.
A load that never gave way would let one member's false figure leave an interval with no dispatch.
We first chose $1,000,000/MWh, which [was worse than the bug](gateway-load-priced-at-a-million.md).

Where full lines took a gateway's price past that margin, its loop flow was still shed, in three of the whole-grid test's 96 intervals. A margin of 10% left all three, and one of 100% left one.
So the part that [other holders' figures confirm](../../decisions/rulings-on-the-outside.md) is firm, and none of the 96 sheds any.

**Still open.** Flow between two gateways of one holder is firm only up to the flow that others confirm, and a sole holder has nobody to confirm any. Of 1,200 seeded intervals, 7 shed some, by up to 52 MW.
The pool gets the same reports whether such a flow is true or false. So it cannot both serve every true one, and keep every false one within the penalty prices. `TestTheLoopFlowBetweenOneHoldersGatewaysIsNotShed` is expected to fail.

**Test.** `TestAPoolBesideAnOutsideNetworkIsDispatchedAsTheWholeGridWouldBe` and `TestAFalseLoadAtAGatewayLeavesADispatch`.

**Cost.** A false load at a gateway is served before other loads, as an offer to buy at that price is. A schedule may be cut at one gateway by more than its share of the cut: 2 of 1,200 seeded intervals differed from the whole grid's because it was cut.
