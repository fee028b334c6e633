# Replicas that all start on old disks answer reads before an agent is heard

**How it showed.** An outside harness started all three replicas on old disks while the agents ran. In one run they had rejoined 55 ms later, and two confirmed answers went back behind interval 5, which had been read.
They then stopped answering, and committed nothing until their true disks were back. Other runs of the same faults had no such read.

**Cause.** The replicas pass one another's probes. Only an agent can show them a later outcome, and the agents had not yet dialled again. A disk that `tieline restore` did not fill has no mark to say that it is old.

**Fix.** Still open in part. After a start, reads [now wait](bug-second-history.md) for a quorum of the agents, or for a second. That is meant for agents that are running, and does not help if they take longer. Waiting without a limit was not tried: a pool would then answer no read after a power cut until its agents are back.

**Test.** `TestReplicasThatAllGoBackVouchForNoOldIntervalBeforeAnAgentIsHeard` is expected to fail.

**Cost.** First reads can take a second longer. The fault is beyond the assumptions, since most replicas are rolled back.
