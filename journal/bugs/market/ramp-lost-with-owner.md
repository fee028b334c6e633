# A generator that changed owner was dispatched outside its ramp window

**How it showed.** An amendment merged two regions. A generator that stood at 173.6 MW, and could move by 5 MW an interval, was set to 6.6 MW in the next dispatch.

**Found by.** A tester, on real processes.

**Cause.** An agent took its generators' starts from its own part of the dispatch in force, and was sent no other. That set point was in the former owner's part.

**Fix.** The two rosters tell an agent whose parts it needs. It asks the replicas for those, checks them against the dispatch's head, and opens no interval without them.
A generator that the dispatch in force does not list at all still has no ramp limit without telemetry, as when its region was undispatched. That is the market's rule: the pool gave it no set point to hold, so an older one says nothing of where it is. That is [an open bug](ramp-lost-while-undispatched.md).

**Test.** `TestAGeneratorThatChangesOwnerKeepsItsRampWindow`, `TestAnAgentBidsNoGeneratorThatItHasTakenOverUntilItKnowsItsSetPoint` and `TestRampLimitsThatBeginInAnOpenIntervalHoldForAGeneratorThatWasTakenOver`.

**Cost.** One round trip for that agent, until the next dispatch is saved. Format 2 has a new message, `FormerPart`, and a flag in an agent's status. Neither is sent unless a generator has changed owner, and an earlier program cannot read them.
