# A neighbour's loop flow was shed as load

**How it showed.** The members were 100 MW short. They cut 16.7 MW, and listed 83.3 MW at a gateway whose schedule was 0.

**Found by.** A test of pools beside outside networks.

**Cause.** A gateway's load was a load like any other.

**Fix.** From format 4, only a gateway's share of the schedule gives way at the penalty prices, and the rest at $1/MWh more.
A load that never gave way would let one member's false figure leave an interval with no dispatch.
We first chose $1,000,000/MWh, which [was worse than the bug](gateway-load-priced-at-a-million.md).

Where full lines took a gateway's price past that margin, its loop flow was still shed, in three of the whole-grid test's 96 intervals. A margin of 10% left all three, and one of 100% left one.
So the part that [other holders' figures confirm](../../decisions/rulings-on-the-outside.md) is firm, and none of the 96 sheds any.

Flow between two gateways of one holder was then firm only up to the flow that others confirm, and 7 of 1,200 seeded intervals shed some, by up to 52 MW.
That bound kept nothing from a liar unless the pool limits offers, since two offers at vast prices make any flow between its buses as firm. So all such flow is now firm, and none of the 1,200 sheds any.
One false load adds nothing to it beyond the true flow at the holder's other gateways.

**Still open.** Under an offer cap or floor the bound stays. The pool gets the same reports whether such a flow is true or false, so it cannot both serve every true one and hold every member to the cap.
We [took the bound away](../../reviews/twenty-five/all-inner-flow-firm.patch), for flow that balances. The case below was then served, and the tests of gateways, firm flow and caps still passed. By reading, two opposite bids of any size then pass the cap, so we left it out. No such liar was played.
`TestTheLoopFlowBetweenOneHoldersGatewaysIsNotShedUnderAnOfferCap` is expected to fail.

**Test.** `TestAPoolBesideAnOutsideNetworkIsDispatchedAsTheWholeGridWouldBe`, `TestTheLoopFlowBetweenOneHoldersGatewaysIsNotShed` and `TestAFalseLoadAtAGatewayLeavesADispatch`.

**Cost.** A false load at a gateway is served before other loads, as an offer to buy at that price is. Two opposite ones can overload lines. A schedule may be cut at one gateway by more than its share of the cut: 2 of 1,200 seeded intervals differed from the whole grid's because it was cut.
