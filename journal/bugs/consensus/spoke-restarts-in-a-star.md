# In a star with the agents away, nothing was refused once a spoke had restarted

**How it showed.** In a drill, two agents of four were cut off, the replicas stood in a `star` around replica 1, and replica 2 was killed for 2 s. Nothing was committed within two deadlines, whether its disk was kept or emptied. Nobody lied. The drill passes without the kill, without the star, or if the hub is killed instead. Commit 582b9f50 does the same.

**Found by.** A tester, on real processes.

**Cause.** Without a quorum of the agents, a replica rejoins only once every other replica has echoed its probe. A spoke heard only the hub, so it never rejoined and signed nothing. A refusal without the agents needs every replica's signature.

**Fix.** Two replicas now take a [detour](../../../docs/absence.md#detours) to each other, while neither hears the other or a quorum of the agents. The spoke still does not go by the hub's word, since its own disk may be old and the hub may hide an outcome or a lock. It gets the other spoke's own status, which is signed for it, and echoes both its probe and its running time. So the hub can only lose a message, or delay or repeat it, as the network always could. No rule for rejoining, voting or committing has changed, so neither has the formal model.

A liar gains nothing by sending or spoiling such detours. They are taken only while too few agents are up, and it can then stop a refusal just by not signing.

**Test.** `TestAStarRefusesWithoutTheAgentsThoughASpokeRestarts`, `TestAStarRefusesByTheDeadlineWhicheverSpokeRestartsOnWhateverDisk` and `TestAPeersDetourIsTakenOnlyWhileItIsSilentAndTooFewAgentsAreUp`. The tester's drills now pass.

**Cost.** While the agents are away and a replica is silent, its peers knock for it a few times a second. A detour passes through one carrier, so two replicas with no neighbour in common still cannot reach each other. Earlier builds would reject these messages, and make no link with this one.
