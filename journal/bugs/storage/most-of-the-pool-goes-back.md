# If the replicas and a quorum of the agents all go back, they start a second history

**How it showed.** In the simulator all three replicas and three agents of four were started on old copies, and the fourth agent was away. They refused intervals that had been saved, and went on.

**Found by.** The work on [replicas that refused without the agents](../consensus/old-disks-refuse-without-the-agents.md).

**Cause.** The parties that are up are, byte for byte, what they were after a power cut at the time of the copies. After a real power cut they must go on without the last agent.

**Fix.** Still open, and no cure exists but to wait for every party after a power cut, which would let one stop the pool. It takes far more faults than are assumed. Copies of running machines, with their memory, have the same effect even if only the replicas go back, provided that the agents stay away until a refusal is due. Once an agent returns with a dispatch that was lost, the replicas [stop serving the second history](../keys/second-history-still-served.md).

**Test.** `TestReplicasAndAQuorumOfAgentsThatAllGoBackRefuseNothingThatWasSaved` is expected to fail.

**Cost.** None.

**In format 3.** No design removes this, so it is now [a stated limit](../../../SECURITY.md#what-no-agreement-protocol-can-do), and [its tests pin it](../../reviews/changed-tests-commit.md).
