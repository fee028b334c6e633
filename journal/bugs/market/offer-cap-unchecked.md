# Replicas did not check the offer cap

**How it showed.** A region that ran another program could bid at any price, and was dispatched and paid on that.

**Found by.** A reading of the promises.

**Cause.** Only each agent's own store kept the limits.

**Fix.** From format 4 a report contradicts the roster if it bids or discloses an offer beyond the cap or the floor, and so convicts its agent. The check allows for the tilt, for rounding, and for the watt by which a piece of a curve may overrun. A bid does not say what it is of, so one that is flat at the shortage or surplus price passes. That gains a liar no higher price than withholding the unit would. An agent checks its own data first, so that no fault in its store could convict it.

**Test.** `TestABidOverTheCapContradictsTheRosterFromFormat4` in `signed`. In `check`, `TestNoOfferBeyondTheCapOrTheFloorPasses`, and `TestEveryOfferPassesOnceItsAgentHasHeldItToTheLimits` on 20,000 extreme offers.

**Cost.** One pass over a report's bids, in a pool that has limits.
