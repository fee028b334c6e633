# Members could disagree on a network outside the pool, and nobody was told

**How it showed.** Two members gave one network's export as 10 and as −10 MW. The dispatch was saved, with each member's gateways at their share of its own
figure. A pool could also be founded by members whose models differed in the outside's loads.

**Found by.** The review of 582b9f50.

**Cause.** To the protocol a gateway is an ordinary bus of its member. Neither the whole figure nor the other members' gateways were in any report or enrolment,
so nobody held two figures to compare.

**Fix.** A region's file and its enrolment now have a digest of the whole equivalent, and a roster in which two differ is refused. Each member's figures for the exports are among
its signed boundary values, which its neighbours are sent anyway. An agent compares them with its own in each saved dispatch, and tells its operator of a difference.
That dispatch stands, as one does that has a wrong load in it. Nobody in the pool can tell which figure is right. To refuse the interval would give each such member a veto, and to take one
member's figure would let it inject at the others' borders, which is why [that design lost](../../decisions/outside-networks.md).

**Test.** `TestMembersThatGiveDifferentInterchangeAreTold`, `TestMembersWhoseModelsDifferInTheOutsidesLoadsFoundNoPool` and `TestALeaderCannotInventADifferenceInInterchange`.

**Cost.** Two rare fields in format 2, which leave every other encoding as it was. A member that changes its model of the outside must enrol again together with all who hold a gateway.
A member that lies about its figure raises a warning at its neighbours, which names it. Members are compared only if an equivalent branch or a tie joins them, and an agent that was not sent the final round makes no comparison.
