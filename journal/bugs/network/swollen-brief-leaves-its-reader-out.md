# A large region can have a neighbour on a thin line left out

**How it showed.** Under N-1 a large region swells its neighbour's brief to 710 kB, and then declines or restarts. Each try draws a new dispatch with a new
copy. The neighbour is left out at 1, 2 and 3 Mbit/s, and stays in at 6 and 10. With five replicas it is left out at 1 Mbit/s even if the large region is merely down.

**Found by.** The review of 582b9f50.

**Cause.** One region decides how many bytes another must read, and the reader has one patience for all its briefs in an interval. One copy takes 5.7 s at 1
Mbit/s.

**Fix.** A brief now [leaves out the lines that its reader holds](../../decisions/known-lines.md). That cures both cases while the large region's network stays the same.
It is still open for a region that changes a line and then declines, and for a reader that has just restarted.

Before that we tried [sending an agent one large brief at a time](../../decisions/briefs/one-at-a-time.patch): the newest, once the slowest line could have carried the last. Until the pool hurried, the reader's clock stood for that long.
It also got no second copy during its audit, and waited longer for a stand-in. The reader then stayed in at 3 Mbit/s, at 2 until the pool hurried, and at 1 if the large region was down or only declined.

We did not keep that, because a replica cannot tell a brief that is on a thin line from one that the leader never sent. Once the pool hurried, a leader withheld one long brief, and an accomplice drew a second dispatch.
The witnesses held that one back while the reader's clock ran, and a reader on 100 Mbit/s was left out, which stays in without the change. An agent that declined three dispatches and then sealed the fourth also still had the reader left out at 1 Mbit/s.
Sparing an auditor the second copy, and nothing else, did not help.

A later trace showed two causes. The leader queues whole copies while the first is still on its way. And once the large region is left out, its stand-in has the lines of the interval before, so the reader needs a second whole brief.
We had [the leader wait for the reader](../../decisions/briefs/wait-for-the-reader.patch) before it starts over, and then also gave the time for briefs afresh when a region is left out.
In twelve attacks, with 1,200 and 1,800 lines, the reader was left out 7 times as it is, 11 with the first change, and 10 with both. We kept neither. Two such briefs take 11 s, so the cure must be [fewer bytes](../../decisions/large-regions.md#what-is-left).

More time to read would also go to a hostile reader, for which [the sum](../../../docs/protocol.md#the-sum) has no room at 60 s. The cure that is left is to bound a region's size when it enrols.

**Test.** `TestRegionThatSwitchesSwellsABriefAndDeclinesCostsItsReaderNothing` is expected to fail. `TestRegionThatSwellsABriefAndDeclinesCostsItsReaderNothing` and `TestRegionThatSwellsABriefAndIsDownCostsItsReaderNothing` now pass.
`TestLeaderThatWithholdsOneLongBriefCannotHaveTheNextHeldBack` passes, and is the attack on the cure that we tried.

**Cost.** None yet.
