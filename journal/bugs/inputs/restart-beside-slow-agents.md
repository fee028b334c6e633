# An agent that restarts can be left out for the lateness of others (open)

**How it showed.** A replica was down, and an agent restarted within 22 ms. Most other agents were cut off for 4.5 s, or slow. The pool went on without the one that had restarted.

**Found by.** Seeds 1479 and 3308 of 5,000 with faults and no liar.

**Cause.** With a replica away, a run may bid only once a quorum of the agents have marked its claim. Replicas asked again only every 4 s, which is longer than the patience. The leader counts that wait against the agent.

**Fix.** They ask each second, which cures seed 3308. Agents that are slow, as in seed 1479, still use up the patience of the one that waits for them. That takes over a third of the agents.

**Test.** `TestAnAgentThatRestartsIsNotLeftOutBecauseOthersWereCutOff`. `TestAnAgentThatRestartsIsNotLeftOutBecauseOthersAreSlow` is expected to fail.

**Cost.** One small message a second to each agent that owes a mark.
