# Intervals are refused while the holder of a gateway is undispatched

**How it showed.** Two members hold the gateways of an outside network. One has not yet started, or is away when an amendment lets its stand-in lapse. Every interval is refused until it answers, or until the others amend the pool to do without it.
A hostile holder can do that on purpose at those two times. At any other it is held like any region.

**Found by.** Whoever fixed [the wrong answer](gateway-leaves.md) that this has replaced.

**Cause.** The right answer needs the equivalent of the outside network without that member's gateways. That has other loads, shares and branches, and only the operators have the model to cut it from.

**Fix.** That cause was a wrong guess. The gateways need not go with their holder: they are buses of the outside network, and only the holder's own ties to them must count as open.
A member now enrols its gateways' loads, and the equivalent branches among them. Every party makes the same stand-in of those, and that takes the place of the empty one. No message changed.

| option | why not, or why |
| --- | --- |
| Share the missing load among the other gateways. | It balances, with wrong flows on real ties. |
| Leave the other holders undispatched too. | It takes honest regions out. |
| Drop the outside network, with all its gateways' loads. | The other holders would have to start the interval over, and those that are held could not. |
| Enrol the loads at the case's schedule. | That figure is as old as the enrolment. And if all holders were undispatched, their island could not balance. |
| **Enrol the loads at no export.** | Those add up to zero over the pool, which `assemble` and `consent` can check. An undispatched member schedules nothing, just as it serves no load. |

An enrolled stand-in of format 4 does serve load, and so it [has its share of the schedule](late-holder-drops-its-share.md) too.

An undispatched region's part was repeated from the last dispatch. It is now made from the roster each time, so no rule is needed for when it lapses.

**What is left.** An enrolment from format 2 has no such loads. Intervals are still refused while its member is undispatched, until it has enrolled again, since no right dispatch can be made without them. The changelog has that step.
By reading, its neighbours cannot declare its ties open instead. The equivalent branches stay closed, and the other holders' loop flow would have nowhere to go.
Its gateways are buses of the outside, so they stay joined to the others' whatever is switched. Their loads and the branches among them set the flows on the other holders' ties, and no such roster has those.
A right dispatch would exist if every other holder opened its own ties to the outside too. That case is still refused.
From format 4 on that takes an absence since the step to format 3, or through an amendment that brings in N-1 or the loss of a unit. Other amendments leave it held: `TestAnAmendmentStrandsNoGatewaysHolderThatEnrolledUnderFormat2`.

**Test.** `TestAPoolGoesOnWhileTheHolderOfAGatewayIsUndispatched` and `TestHoldersOfGatewaysJoinOneAfterAnother` play hard limits, penalty prices, and N-1 with an interface, and the referee judges each dispatch.
See too `TestALeaderHasNoSayInTheGatewaysOfAnUndispatchedRegion` and `TestNobodyConsentsToGatewaysThatCouldNotStandInForTheirHolder`. One drill on real processes saved two such intervals, which `tieline verify` passed. `verify.py` passed the one that it was given.

**Cost.** About 10 bytes in an enrolment for each gateway, and 25 for each branch between two of them.

## What a liar might try

The first two [now need](../../reviews/attack-cures-and-speed.md#found) a first enrolment of its gateways, or an amendment in which its partners enrol too.

- Enrol a large load at one of its gateways and the opposite at another, and stay away. The sum is still zero, and the loop flow is served before any load is. Consenters are told only that the figures have changed.
- Enrol an equivalent branch that all but cancels a loop. No solve has tried that stand-in, and the region cannot be left out any further.
- As a member of a pool from format 2, never enrol again. The others can remove it.
- As replicas that all lie, show a present region's border with just the buses and interfaces of its gateways, so that it passes for undispatched in `keepsToMap`.

The first is mended: see `TestAnUndispatchedHoldersFalseLoopFlowOverloadsNoMembersTie` and `TestAFalseEnrolledLoadShedsNoMembersLoad`. These cures were weighed:

| option | why not |
| --- | --- |
| Work the model's digest out again from the enrolled loads. | It also covers shares, exports and links, which are not enrolled. |
| Have each holder enrol a digest of all the others' gateways. | Any member can put the same two false loads on its own buses in [its enrolled stand-in](../../decisions/enrolled-stand-ins.md), so the harm would stay. |
| Bound what a stand-in may drive by its ties' ratings. | The liar gives its own ratings, and whoever checks a newcomer's stand-in does not have the neighbours'. |
| Let an enrolled stand-in's injections give way before any load or line. | [It was built.](../../decisions/cuts.md) |
