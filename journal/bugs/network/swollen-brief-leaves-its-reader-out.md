# A large region can have a neighbour on a thin line left out

**How it showed.** Under N-1 a large region swells its neighbour's brief to 710 kB, and then declines or restarts. Each try draws a new dispatch with a new
copy. The neighbour is left out at 1, 2 and 3 Mbit/s, and stays in at 6 and 10. With five replicas it is left out at 1 Mbit/s even if the large region is merely down.

**Found by.** The review of 582b9f50.

**Cause.** One region decides how many bytes another must read, and the reader has one patience for all its briefs in an interval. One copy takes 5.7 s at 1
Mbit/s.

**Fix.** A brief now [leaves out the lines that its reader holds](../../decisions/known-lines.md). That cures both cases while the large region's network stays the same.

Two more changes cure a region that switches a line and then declines or crashes. A reader also keeps the lines of the dispatch in force, which are those of any stand-in.
And the leader waits until a long brief has arrived before it starts over, so that the reader's next result names its lines. That wait is on the reader's own clock.
The table has the runs in which the reader was left out, with a brief of 710 kB on 1 Mbit/s, and with three replicas and five.

| the large region | before | with the lines in force | and the wait |
| --- | --- | --- | --- |
| declines | both | five | neither |
| starts over, and then seals nothing | both | five | neither |
| crashes for a second | both | both | neither |
| is cut off | neither | neither | neither |

One brief of 1.06 MB outlasted all its reader's time. So until the pool hurries, briefs get up to a quarter of the deadline, as lines do. That costs the sum nothing.
By reading, it is still open for briefs that need more than that, or more than one patience after the hurry. That has no failing test.
At 1.06 MB the wait made three of those four runs worse: the reader had stayed in only because the large region's failure cancelled its debt.
So the leader [does not wait for the lines of a region that is left out](../../reviews/review-briefs-and-disclosed-bids.md).

Before that we tried [sending an agent one large brief at a time](../../decisions/briefs/one-at-a-time.patch): the newest, once the slowest line could have carried the last. Until the pool hurried, the reader's clock stood for that long.
It also got no second copy during its audit, and waited longer for a stand-in. The reader then stayed in at 3 Mbit/s, at 2 until the pool hurried, and at 1 if the large region was down or only declined.

We did not keep that, because a replica cannot tell a brief that is on a thin line from one that the leader never sent. Once the pool hurried, a leader withheld one long brief, and an accomplice drew a second dispatch.
The witnesses held that one back while the reader's clock ran, and a reader on 100 Mbit/s was left out, which stays in without the change. An agent that declined three dispatches and then sealed the fourth also still had the reader left out at 1 Mbit/s.
Sparing an auditor the second copy, and nothing else, did not help.

A later trace showed two causes. The leader queues whole copies while the first is still on its way. And once the large region is left out, its stand-in has the lines of the interval before, so the reader needs a second whole brief.
We had [the leader wait for the reader](../../decisions/briefs/wait-for-the-reader.patch) before it starts over, and then also gave the time for briefs afresh when a region is left out.
In twelve attacks, with 1,200 and 1,800 lines, the reader was left out 7 times as it is, 11 with the first change, and 10 with both. We kept neither. Two such briefs take 11 s, so the cure must be [fewer bytes](../../decisions/large-regions.md#what-is-left).

We did not build a brief that holds the other region's wiring in place of its terms, though format 3 has that at hand, at about a tenth of the bytes here.
The reader would have to make a whole sheet before it could tell a false brief, and a liar can make that take 6 s.

More time after the hurry would also go to a hostile reader, for which [the sum](../../../docs/protocol.md#the-sum) has no room at 60 s. The cure that is left is to bound a region's size when it enrols.

**Test.** `TestABriefOfAMegabyteCostsItsReaderNothing`, and the four other tests whose names end so. `TestAReaderThatIsGoneHoldsTheNextDispatchUpOnlyForItsOwnTime` bounds the wait.
`TestLeaderThatWithholdsOneLongBriefCannotHaveTheNextHeldBack` passes, and is the attack on the cure that we tried.

**Cost.** Up to 4 kB more in a result that follows a failed dispatch. An agent that has declined is charged for the wait, so a slow reader can cost it its further tries.
