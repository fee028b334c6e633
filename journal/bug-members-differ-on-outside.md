# Members can disagree on a network outside the pool, and nobody is told

**How it showed.** Two members gave one network's export as 10 and as −10 MW. The dispatch was saved, with each member's gateways at their share of its own
figure. A pool can also be founded by members whose models differ in the outside's loads.

**Cause.** To the protocol a gateway is an ordinary bus of its member. Neither the whole figure nor the other members' gateways are in any report or enrolment,
so nobody holds two figures to compare.

**Fix.** Still open, and no cure has been built. To refuse the interval would give each such member a veto, and to take one member's figure would let it inject
at the others' borders, which is why [that design lost](outside-networks.md). What is left is to sign each member's figure into its part, and its view of all
gateways into its enrolment, and to show any difference. That changes the leaf, the roster and every verifier.

**Test.** `TestMembersThatGiveDifferentInterchangeAreTold` and `TestMembersWhoseModelsDifferInTheOutsidesLoadsFoundNoPool`, which are expected to fail.

**Cost.** A wrong figure does what a wrong load at that member's own bus does, and the member pays that bus's price for it.
