# An agent that pretends to audit can have the interval refused if two regions fail

**How it showed.** We varied the test of [long audits](long-audits-not-in-the-sum.md). A large region is down, another is a second slow, and a hostile agent says of each
dispatch that it is auditing. If one more region was cut off after 18 s, the interval was refused.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** This is one fault more than [the sum](../../../docs/protocol.md#the-sum) holds. The hostile agent outlasted the leader's share, and the next leader made one more dispatch with it.
We had put that down to the two allowances for which a share's clock stands, but giving each turn its own two changed nothing. The agent had the time for a stand-in's first copy twice:
once as an audit's, and again among the copies that a replica could withhold. The share's clock ran meanwhile.

**Fix.** Still open in part. The first copy now counts once. The interval is then saved if the second region is cut off after 8, 13, 18, 22, 32 or 41 s, but not after 27 s. The time for a withheld copy still
runs against the share. We did not stop that clock, because a hostile leader could then lengthen its own turn by withholding copies from honest auditors.

The case of 36 s later failed too, after unrelated changes had moved its timing. Two replicas had left the hostile agent out, and the third had only agreed. When that one came to lead, the agent owed nothing, so it was taken back and spoiled another dispatch.
Once the pool hurries, a new leader now keeps out a region that the last certified central solve went without.

**Test.** `TestLongAuditsFitTheDeadlineThoughASecondRegionFailsAsThePoolHurries` now passes. `TestLongAuditsFitTheDeadlineThoughASecondRegionFailsAfterTheFirstDispatch` is expected to fail.

**Cost.** An auditor no longer has time for one copy more than faulty replicas can make it need.
