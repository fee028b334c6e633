# Members paid each other for a neighbour's own flow

**How it showed.** A neighbour served 2,000 MW between its two gateways. In a pool that cost $6,000/h, one member owed the other $107,500/h.

**Found by.** A test of pools beside outside networks.

**Cause.** An equivalent branch is a tie, and all of its flow was settled. Each member had to recover that from the neighbour.

**Fix.** Each equivalent is shifted by what it would carry with every tie open, and its ends' shunts undo the shift. No angle or real flow changes. That member owes $7,500/h, for its own 150 MW.
To leave equivalents out of the settlement would be wrong, since members' own trade crosses them too.

That shift is enrolled, so it is the case's. When inputs changed the gateways' loads, one member still owed $43,710/h where it should have owed $328/h.
From format 4, the part of such a change that [the holders' figures confirm](../../decisions/rulings-on-the-outside.md) is left out of the equivalent ties' flows too.

**Still open.** That part is shared among the ties as if each holder's gateways were one bus, since what flows between those is its word alone. Each member's net MW are right.
But if one holder's gateways have different prices, members still settle that difference on some of the flow: $504/h of $3,053 in one of six seeded grids. `TestMembersSettleAlikeWhetherTheNeighboursOwnFlowIsEnrolledOrGiven` is expected to fail.
We [routed it gateway by gateway](../../reviews/twenty-five/route-by-gateway.patch), and all six grids then settled alike to within $0.50/h. But in that one grid a holder gained $2,685/h by stating 1,000 MW more at one gateway and less at another, with no output changed.
The ruling then takes each gateway's load on its holder's word. Two opposite false ones cancel in every sum that others can confirm,
and would take any MW off one of its ties and put them on another. The holder could so choose what its neighbours owe it. An exact cure needs every holder to be given every gateway's load, so that the pool can rule on those too.

**Test.** `TestMembersDoNotPayEachOtherForTheNeighboursOwnFlow` and `TestMembersDoNotPayEachOtherForAChangeInTheNeighboursOwnFlow`.

**Cost.** A new cut has other ties than an older one, so all holders enrol together. In a statement, a change stays in its holder's `load`, and its `rent` has the opposite.
