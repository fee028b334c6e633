# Each new leader waited again for an agent that withheld its share of the seal

**How it showed.** With five replicas and a deadline of 20 s, a censoring leader lost its turn. Four honest leaders in a row then each waited for the same agent, left it out, and resigned for lack of time. The interval was refused.

**Found by.** The simulator, at seed 31002884 of `TestMixedFaultsBreakNoPromise`.

**Cause.** The first leader gave up on the agent a moment before its witnesses would have, so each of them kept a sliver of the agent's allowance. The next leader waited the allowed delay and that sliver, and then handed over at once.
Its witnesses had begun to wait a little later, so they had charged nothing when the debt lapsed with the turn. A new leader goes by the majority's word only for an agent that is late by its own clock, which this one never quite was.

**Fix.** A leader that has left a region out does not hand over until that answer is a grace (0.3 s) beyond the allowed delay. Its successor then finds the agent late too, and goes on without it.
Who may be left out, and when, has not changed, so no honest region is judged more strictly. We did not lower the successor's threshold, since a slow region answers just within it.
A successor that began to wait more than a grace after the leader must still wait once more.

**Test.** `TestLeadersDoNotEachWaitForAnAgentThatWithholdsItsShareOfTheSeal` failed at 9 of its first 60 seeds, 7 of them with a refusal, and now passes at 100. `TestAReplicaIsAheadOfTheOthersOnlyWhileTheLastAnswerIsBarelyLate` has the rule.

**Cost.** Such a change of leader comes up to 0.3 s later, in place of another round and another allowed delay. No message has changed.
