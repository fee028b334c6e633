# Agents on empty disks let a pool go on from a shorter history

**How it showed.** A replica and an agent missed three dispatches. Another replica and two agents then came back on empty disks, or as standbys. An interval that had been saved and read got a refusal that verified.

**Found by.** A test of the promises about disks, at 55123b86.

**Cause.** A replica counted every agent's echo and status, though an agent with no state cannot show what it has confirmed. Empty replicas counted among "all the replicas" likewise.

**Fix.** Such an agent is *blank* until it has rejoined, and says so. So is one that was restored, or whose state is damaged. [The decision](../../decisions/blank-voters.md) has each quorum.

**Test.** `TestAgentsWithNoStateLetNobodyGoOnFromAShorterHistory`, `TestBlankVotersCountOnlyBesideReplicasThatHaveKeptTheirState`, `TestBlankAgentsAnchorAReplicaOnlyInANewOrWhollyRestoredPool` and `TestAnAgentIsBlankFromTheLossOfItsStateUntilItRejoins`.

**Cost.** If a replica is away, another has restarted, and only a third of the agents are up with their state, the pool waits for the first. If most replicas are restored and over a third of the agents are empty, it takes a successor. A blank start makes two more small writes.

**Still open.** If the replica and one of the two agents come back on old copies instead, the empty one completes their quorum. To the replicas that looks like the sieges in which they must go on. `TestAnEmptyDiskBesideOldOnesLetsNobodyGoOnFromAShorterHistory` is expected to fail.
