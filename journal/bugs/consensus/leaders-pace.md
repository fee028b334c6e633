# A leader's pace could spend a slow machine's allowance

**How it showed.** An agent that computed for 0.85 or 0.9 s an answer was left out, although each answer may be 1.05 s late. The simulator had missed it, because an agent's step took no time there.

**Found by.** The review of 582b9f50.

**Cause.** An agent computes one round at a time, but was charged for the next while it was still at work on the last. The leader decides how soon the next comes.

**Fix.** When an agent answers an earlier round, it owes only the newest, and that one's clock starts then.

**Test.** `TestLeaderCannotSpendASlowMachinesAllowanceByItsPace` and `TestRegionThatTakesUnderASecondToComputeEachAnswerStaysIn`.

**Cost.** A hostile agent that stays a round behind can gain an allowed delay by it.
