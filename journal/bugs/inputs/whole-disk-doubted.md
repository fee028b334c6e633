# An agent with a whole disk waited for its inputs again after an amendment

**How it showed.** An agent was down for four intervals, in which a neighbour left the pool, so its region became undispatched. It came back with its disk
intact, said that inputs might be lost, and sat out until every list had been sent again.

**Found by.** The review of 582b9f50.

**Cause.** It was the price of [finding a real loss in that state](../consensus/undispatched-forgets.md). The agent is sent only the newest dispatch, which no longer says
when the region last took part.

**Fix.** The agent now asks [the replicas' notes](lost-before-any-bid.md) first. If a majority have a note of its inputs, and none is later than its disk, it has lost nothing, whatever bids it has missed.
Every region that has bid has such a note. A liar that withholds its own only delays that until the next replica answers. If the replicas have no notes, as after the upgrade from format 1, the old doubt stands.

**Test.** `TestAnAgentThatWasDownAsItsRegionBecameUndispatchedHasLostNothing` and `TestVouchingEndsADoubtButNoLoss`. `TestAnUndispatchedRegionThatHasLostItsInputsSitsOut` still passes.

**Cost.** None beyond that of the notes.
