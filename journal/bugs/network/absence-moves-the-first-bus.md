# A region could have another left out by staying away

**Mended since,** by [the take-back](../../decisions/take-back.md): the watts are no longer published, and nothing is rounded. The rest of this entry is from before that.

**How it showed.** Region 1 was ordinary, and had bus 1. Region 2's first bus lay on a loop of its own that magnifies 1,500 times. With all present, every interval was saved and right. When region 1 was cut off, region 2 was left out too, and the intervals were refused. Commit 8ea4c56f had saved them.

**Found by.** A tester, on real processes.

**Cause.** The central solve [checks each limit with the island's lowest-numbered bus as the slack bus](../market/imbalance-beside-a-loop.md). It looked for that bus only among the regions that were present. So it took region 2's, which no power flow would, and the margin for a later absence put 10 W there.

**Fix.** Still open if the held region's boundary buses all have higher numbers than that first bus of its neighbour. A held region's boundary buses now count, and the watts go to the lowest of them if that is the island's first.
The solve is not shown the buses inside a held region. To skip the check whenever one is held would let wrong dispatches through. The roster has those buses, but not the island that each is in.

We tried taking the held region's first bus from the roster, with its lowest boundary bus standing in for it. That cured this case. But the two may be far apart electrically, and a tester then had a dispatch sealed with a line 0.012 MW over, where it had been refused. So we did not keep it.

**Test.** In `internal/power/coordinator`, `TestARegionThatHasTheFirstBusCannotHaveAnotherLeftOutByStayingAway`. `TestARegionWithTheFirstBusInsideItCannotHaveAnotherLeftOutByStayingAway` is expected to fail.

**Cost.** None that we have seen.
