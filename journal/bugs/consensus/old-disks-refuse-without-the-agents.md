# Replicas that all started on old disks refused saved intervals if the agents stayed away

**How it showed.** All three replicas were started on old copies that `tieline restore` had not made, while the agents were frozen for two periods. The replicas committed a refusal of intervals that had been saved, and readers were given both outcomes. In the simulator two old disks were enough, if the third replica had been cut off meanwhile.

**Found by.** A tester, on real processes: `check/run --hazards all-replicas-old-and-long-unheard --seed 71209`.

**Cause.** All the replicas together may refuse without the agents, and an old disk is, byte for byte, what a whole one was after a power cut at the time of the copy. [An earlier cure](old-disks-answer-before-an-agent-is-heard.md) held reads back until the agents had vouched, but refusals only for one deadline.

**Fix.** Refusals now follow the rule for reads, with no time limit. A replica is *anchored* once it has been level, since its start, with a quorum of the agents or with a majority of replicas that are anchored. Until then it signs no refusal for time, puts none forward again, and confirms none that a quorum of the agents has not. When it is anchored it adopts the latest lock, since the agents may be locked on a dispatch that was saved and forgotten. A liar can withhold its word, but it could already withhold its vote, which that refusal needs. [One case is left](../storage/most-of-the-pool-goes-back.md).

**Test.** `TestReplicasOnOldDisksRefuseNothingHoweverLongTheAgentsAreAway`, `TestAReplicaThatIsNotAnchoredConfirmsNoRefusalWithoutTheAgents`, `TestAPeerThatIsAheadAnchorsNobody` and `TestAReplicaThatTheAgentsAnchorTakesTheirLockAsItsOwn`.

**Cost.** After most of the replicas have restarted, and in a new pool, nothing is refused until a quorum of the agents has been heard. Those intervals [stay unknown](refusal-late-after-most-replicas-restart.md) meanwhile, and one refusal then covers them all. No dispatch could have been saved in that time. A minority that restarts is anchored by the rest, so the replicas still refuse on time without the agents.
