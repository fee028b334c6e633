# An agent that restarts can be left out for the lateness of others

**How it showed.** A replica was down, and an agent restarted within 22 ms. Most other agents were cut off for 4.5 s, or slow. The pool went on without the one that had restarted.

**Found by.** Seeds 1479 and 3308 of 5,000 with faults and no liar.

**Cause.** With a replica away, a run may bid only once a quorum of the agents have marked its claim. Replicas asked again only every 4 s, which is longer than the patience. The leader counts that wait against the agent.

**Fix.** They ask each second, which cures seed 3308. And an agent's clock stands at a replica that has yet to settle its claim, which cures seed 1479.
A liar can claim at will, so that holds for one claim in an interval, and only until the pool hurries. After that an agent has the time to rejoin that the sum sets aside.

**Test.** `TestAnAgentThatRestartsIsNotLeftOutBecauseOthersWereCutOff`, `TestAnAgentThatRestartsIsNotLeftOutBecauseOthersAreSlow` and `attendance/claim_test.go`.

**Cost.** One small message a second to each agent that owes a mark. A liar can hold an interval up for as long as one settling takes.
