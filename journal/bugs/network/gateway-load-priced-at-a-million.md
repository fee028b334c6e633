# One wrong load at a gateway priced the pool at $1,000,000/MWh

**How it showed.** A member gave 3,500 MW for 35. All load was cut, nine lines were overloaded, and it owed $868 million an hour. With the ties to the outside open, a slip of 1 MW cost another member $24 million an hour.

**Found by.** A test of the fixes for wrong figures.

**Cause.** [A gateway's load gave way only at that price](shortage-put-on-a-loop-flow.md), though it is one member's word. Its holder could also bid that price past the offer cap.

**Fix.** It gives way at $1/MWh past the penalty price. In the test, a false 5,000 MW cost under $5,000/h more than at an ordinary bus. With a margin of 10% it cost $33,586/h more, and with 100% $899,406/h.

**Test.** `TestAFalseLoadAtAGatewayIsPricedLikeAnyOtherLoad`.

**Cost.** A true loop flow [can be shed beside full lines](shortage-put-on-a-loop-flow.md). A false one is served ahead of loads that have the same price.
