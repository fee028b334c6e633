# One broken line stopped the pool, and a broken link let a leader leave a region out

**How it showed.** With parties at three sites, the line between two sites down and one agent down, every interval was refused, although the third site's
replica reached everybody. With 15 agents the line alone did it. And once the pool hurried, a hostile leader and one broken link between a witness and
an agent had that agent's honest region left out.

**Found by.** The review of 582b9f50.

**Cause.** A replica learned of an agent almost only by their own link. Peers passed on answers only once it had heard a quorum itself, and reports only
to the leader. Nothing passed on a status, or a round that a witness had for the agent. So a witness with broken links could not sign, or agreed with a hostile leader that the agent was silent.

**Fix.** One rule: a replica that does not hear an agent reaches it by a [detour](../../../docs/absence.md#detours), through a peer that does. The rest of the protocol does not know which way a message came.

Reading the first version as an attacker found three holes, which are closed. A replica could name itself as its own carrier, and so put unchecked messages on an agent's loop. What a liar sent
was checked again on the honest carrier's link, which it could so keep busy or have paused: it is now checked on the liar's own link, and an agent may send only its own small messages. And a mere knock
made the replica send a busy agent its N-1 skeleton again.

Two replicas that cannot reach each other have no detour. If the third is then hostile, no two correct replicas can talk, and the pool waits.

**Test.** `TestOneLineBetweenTwoSitesStopsNothing` and `TestLeaderAndOneBrokenLinkLeaveNoRegionOutOnceThePoolHurries` showed it in the simulator, and
`TestPoolInWhichOnlyOneReplicaReachesAQuorumSavesEveryRegion` plays it on real sockets. `TestFalseCarrierAndOneBrokenLinkLeaveNoRegionOut` has a carrier swallow, delay, replay and alter detours, and `TestFloodOfDetoursMakesNobodyLate` floods a thin line with them.

**Cost.** Format 2 has a new kind of message, and a bitmap in each replica's status. Nothing that is stored or published changes. With the line and an agent down, a simulated interval takes
about 6 s, of which 5 are the patience for that agent. A hostile replica can make an agent send its small messages to that replica twice. Its flood of detours drew a large region's cold interval out from 6.3 s to 11.7 s.
A pool that is short of processor time knocks although no link is broken. With 400 agents on two cores, detours were 5% of the messages between agents and replicas, and with 40 the drill's counts did not change.
Knocking a quarter of a second later removed three quarters of them, but saved no time that we could measure, so it was not kept.
