# Replicas that all start on old disks answer reads before an agent is heard

**How it showed.** An outside harness started all three replicas on old disks while the agents ran. In one run they had rejoined 55 ms later, and two confirmed answers went back behind interval 5, which had been read.
They then stopped answering, and committed nothing until their true disks were back. Other runs of the same faults had no such read.

**Cause.** The replicas pass one another's probes. Only an agent can show them a later outcome, and the agents had not yet dialled again. A disk that `tieline restore` did not fill has no mark to say that it is old.

**Fix.** Still open, and not yet tried. A majority that have all just started could pass no read until they have heard a quorum of the agents. A pool would then answer no read after a power cut until its agents are back.

**Test.** `TestReplicasThatAllGoBackVouchForNoOldIntervalBeforeAnAgentIsHeard` is expected to fail.

**Cost.** None yet. The fault is beyond the assumptions, since most replicas are rolled back.
