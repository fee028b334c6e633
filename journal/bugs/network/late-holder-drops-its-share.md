# An undispatched holder's share of an outside network's schedule was dropped

**How it showed.** A network outside the pool took 200 MW, and one of its two holders was a late founder. The pool made 650 MW for 750 MW of load, and listed no violation.

**Found by.** A test of outside networks on a real pool.

**Cause.** An enrolled stand-in gave a gateway only its loop flow, and the other holders take only their own shares.

**Fix.** The gateway has its share of the schedule in the region's file, and the pool serves that. If its piece of the region has no closed tie, the region's own units do.
Having them always do so was tried first. It assumes that a region which nobody dispatches moves its units for a neighbour's schedule.

**What is left.** That figure is as old as the enrolment, so a later schedule gives [a mixture](schedules-that-differ.md). A roster of format 3 has no enrolled stand-ins, and keeps the bug.

**Test.** `TestAnEnrolledGatewayHasItsShareOfTheSchedule`, `TestUndispatchedHoldersKeepTheirSharesOfTheSchedule`

**Cost.** In a pool without penalty prices, intervals are refused if that share cannot be delivered, as when every holder is undispatched and cut off from the other members.
