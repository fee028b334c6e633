# A liar that completed a refusal at an agent, just as keys changed, stopped the pool

**How it showed.** Two agents of five were down. Replica 3 had a refusal certified, took the other two receipts, kept its own from them, and sent agent 1 the whole refusal. A replica's key was changed, the liar fell silent, and one agent returned. A quorum of the agents and a majority of the replicas were up, and nothing was saved or refused until the last agent came back. If the replicas restarted, they stayed recovering.

**Found by.** A tester, on real processes.

**Cause.** Agent 1 had closed the interval, and voted no more in it. The replicas could not take the refusal from one agent, since it rested on retired keys. [The cure for a replica in that place](refusal-completed-at-one-replica.md) did not cover agents. So each such agent was one more fault, and a liar could choose up to a third of them.

**Fix.** That cure now holds for every voter. Once an agent has shown such a refusal, it is hearsay, and the agent's claim to have committed it keeps nobody from leading or rejoining. The agent signs for that refusal again, and confirms it once a majority of the replicas have, by the keys in force.

It would have been less work to have an agent take such a refusal only from a majority of the replicas. But the liar can complete it at one honest replica too, and the two are a majority.

*Why an interval still has one outcome.* The agent votes again only for the refusal that it has committed, so its signatures can help no other outcome. The formal model now has that rule for agents too, with `retired=1`. An agent that has yet to hear of the new keys [can be given a forged refusal](../../../SECURITY.md), as before, and would now vote for that. To get past the locks on another outcome, such agents and the dishonest ones would have to be all that two quorums share. That is more than can be dishonest, and the replicas already took a refusal on the word of so many. The model does not cover such agents.

*Why the round's number does not matter.* The agent has forgotten which numbers it used in that interval, so one number could get a second certificate. That one is on the outcome which the interval already has, nobody acts on a final round, and no proof rests on agents' shares.

**Test.** `TestALiarThatCompletesARefusalAtOneAgentAsKeysChangeCannotStopThePool`, also with restarts, with lost messages, and with the refusal completed at a replica too. `TestAnAgentVotesAgainForADoubtedRefusalAndForNothingElseInItsInterval` and `TestAReplicaCannotHaveAnAgentVoteAgainWithoutEnd` test the rules. The tester's pool now resumes.

**Cost.** An agent that holds the replicas' retired keys can make reads wait for one interval's outcome, and can waste a leader's turn, as it already could with a forged lock. The simulator's referee no longer holds such a repeated vote to rising round numbers or to a stored lock.
