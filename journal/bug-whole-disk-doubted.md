# An agent with a whole disk waits for its inputs again after an amendment

**How it showed.** An agent was down for four intervals, in which a neighbour left the pool, so its region became undispatched. It came back with its disk
intact, said that inputs might be lost, and sat out until every list had been sent again.

**Cause.** It is the price of [finding a real loss in that state](bug-undispatched-forgets.md). The agent is sent only the newest dispatch, which no longer says
when the region last took part.

**Fix.** Still open. We narrowed it to an agent that is down during an amendment of the market, the set of regions or their equipment, and then finds its region undispatched. The rest needs the last covered interval in an undispatched
part, which changes the signed leaf and every verifier, or a way for an agent to fetch earlier dispatches. We have built neither.

**Test.** `TestAnAgentThatWasDownAsItsRegionBecameUndispatchedHasLostNothing`, which is expected to fail.

**Cost.** The region's ties count as open until its operator restates its inputs. The agent names the lists that it wants.
