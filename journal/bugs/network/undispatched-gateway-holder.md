# Intervals are refused while the holder of a gateway is undispatched

**How it showed.** Two members hold the gateways of an outside network. One has not yet started, or is away when an amendment lets its stand-in lapse. Every interval is refused until it answers, or until the others amend the pool to do without it.
A hostile holder can do that on purpose at those two times. At any other it is held like any region.

**Found by.** Whoever fixed [the wrong answer](gateway-leaves.md) that this has replaced.

**Cause.** The right answer needs the equivalent of the outside network without that member's gateways. That has other loads, shares and branches, and only the operators have the model to cut it from.

**Fix.** Still open. Three cures lost on argument. Sharing the missing load among the other gateways would balance, but with wrong flows on real ties. Leaving the other holders undispatched too would take honest regions out, and count their closed ties as open.
Keeping the absent member's gateways in the dispatch needs a stand-in for them in the roster, whose schedule nobody signs in each interval: see [the options](../../decisions/outside-networks.md).

**Test.** `TestAPoolGoesOnWhileTheHolderOfAGatewayIsUndispatched` is expected to fail.

**Cost.** None so far.
