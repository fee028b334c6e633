# In a star with the agents away, nothing is refused once a spoke has restarted

**How it showed.** In a drill, two agents of four were cut off, the replicas stood in a `star` around replica 1, and replica 2 was killed for 2 s. Nothing was committed within two deadlines, whether its disk was kept or emptied. Nobody lied. The drill passes without the kill, without the star, or if the hub is killed instead. Commit 582b9f50 does the same.

**Found by.** A tester, on real processes.

**Cause.** Without a quorum of the agents, a replica rejoins only once every other replica has echoed its probe. A spoke hears only the hub, so it never rejoins and signs nothing. A refusal without the agents needs every replica's signature.

**Fix.** Still open. Those intervals stay unknown until the line or the agents are back, and no dispatch could have been saved in that time. The spoke cannot go by the hub's word, since its own disk may be old and the hub may hide an outcome or a lock. The hub could pass on the other spoke's echo if echoes were signed, which they are not. That was not tried.

**Test.** `TestAStarRefusesWithoutTheAgentsThoughASpokeRestarts` is expected to fail. `TestAStarRefusesWithoutTheAgentsIfTheSpokeRestartedBeforeItsLineBroke` passes.

**Cost.** None.
