# Replicas went on serving a second history after the agents had returned with the first

**How it showed.** Replicas on old disks had refused intervals that were saved. The agents came back holding those dispatches, and the replicas still served their refusal.

**Found by.** A tester, on real processes.

**Cause.** An agent only logged a refusal that undid its dispatch, and took a later dispatch of the second history as if it had just missed some. A replica ignored every outcome for an interval that it held.

**Fix.** An agent that is sent an outcome which does not name its dispatch as the one before shows the sender that dispatch. A replica holds it against its ledger. If the two differ, it stores the dispatch, logs that history has forked, and shows its peers. It then gives no vote and serves no outcome, even after a restart. To stop a replica so, a liar would need the keys in force of a quorum of the agents and a majority of the replicas, since no other roster counts. A fork from before the latest amendment therefore goes unnoticed. So does one whose evidence is lost on its way, if the agent has meanwhile taken a later dispatch.

**Test.** `TestReplicasStopServingASecondHistoryOnceAnAgentShowsTheFirst`, `TestAnAgentShowsItsDispatchToAReplicaWhoseHistoryLacksIt` and the tests in `replica/forks_test.go`.

**Cost.** An agent that has missed a dispatch sends one more small message. A replica reads at most ten records a second for these, off its loop. A pool whose history has forked stops until people mend it.
