# An agent that pretends to audit can have the interval refused if two regions fail

**How it showed.** We varied the test of [long audits](bug-long-audits-not-in-the-sum.md). A large region is down, another is a second slow, and a hostile agent says of each
dispatch that it is auditing. If one more region is cut off just as the pool hurries, the interval is refused. If that comes at 36 s, it is saved.

**Cause.** This is one fault more than [the sum](../docs/protocol.md#the-sum) holds. A leader is excused two allowances of waiting for agents in an interval, and the two failed
regions use those up. The third leader's share then ends just before the hostile agent's allowance would, and its successor makes one more dispatch with that agent.

**Fix.** Still open. We tried no change. The sum has no room for a second patience at 60 s.

**Test.** `TestLongAuditsFitTheDeadlineThoughASecondRegionFailsAsThePoolHurries`, which is expected to fail.

**Cost.** None yet.
