# Replicas that all started on old disks answered reads before an agent was heard

**How it showed.** An outside harness started all three replicas on old disks while the agents ran. In one run they had rejoined 55 ms later, and two confirmed answers went back behind interval 5, which had been read. A first cure waited a second for the agents. If those took longer, the replicas still gave the old interval as the newest, and also refused intervals that had been saved.

**Found by.** The independent check of the promises, on real processes.

**Cause.** The replicas pass one another's probes. Only an agent can show them a later outcome. A disk that `tieline restore` did not fill has no mark to say that it is old.

**Fix.** A replica says what is newest only once it has been level with a quorum of the agents since its start, or a majority of the replicas have since theirs. There is no time limit. A pool whose first interval has yet to open needs neither. What claims no freshness is served as before: committed intervals, streams, `/readyz`, and the last known dispatch, marked unconfirmed. Refusals at first waited only for one deadline, which was [a bug of its own](old-disks-refuse-without-the-agents.md).

**Test.** `TestReplicasThatAllGoBackVouchForNoOldIntervalBeforeAnAgentIsHeard`, `TestAReadIsDeclinedUntilTheAgentsOrAMajorityVouchForTheDisks` and `TestReplicasOnOldDisksRefuseNothingWhileTheAgentsAreSlowToReturn`.

**Cost.** After most of the replicas have restarted, no read is confirmed until a quorum of the agents is back. A replica's status has one more flag.
