# Agents that had restarted put off a refusal until long after the deadline

**How it showed.** In a pool that runs on demand, seed 14033699 had no outcome by its deadline. In a test made from it the refusal came after 106 s.

**Found by.** The review of 582b9f50.

**Cause.** A replica refuses for time only if the agents' clocks bear it out. On demand, an agent that has restarted finds the interval young. More such agents than can lie
blocked the refusal until the replica's own running time was up, and a replica that had restarted too counted that afresh.

**Fix.** The refusal is also allowed when more agents than can lie find the interval old. One of those is honest, so the time really is up.

**Test.** `TestRestartsJustBeforeTheDeadlineDoNotPutOffTheRefusal` and `TestSeed14033699IsCommittedByItsDeadline`.

**Cost.** None.
