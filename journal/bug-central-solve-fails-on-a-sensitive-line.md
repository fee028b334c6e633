# A region with a very sensitive line is left out for the central solve's own error

**How it showed.** Three of some 700 tuned grids, with lines that magnify thousands of times, had intervals refused that commit 6e708a46 had saved. In one of them that commit saved all four intervals, the outside judge passed them, and the second is now refused. Nobody was at fault.

**Found by.** A tester, on real processes.

**Cause.** This came with [the cure for an island's last watts](bug-imbalance-beside-a-loop.md). The capacitor's owner withholds an ordinary round that was right, so the interval goes to the central solve. That solve passes its check of rounding, but then finds its own schedule
0.0002 or 0.003 MW from a priced limit. It holds itself to a tighter tolerance than a region's, so it fails as not accurate enough, and the capacitor's owner is left out for that.

**Fix.** Still open. No fix has been tried yet. The likely cure is to work out the central solve's schedule to more digits where a line is this sensitive. To undo the earlier cure would bring back a wrong answer, which is worse.

**Test.** `TestARegionWithASensitiveLineIsNotLeftOutForTheCentralSolvesOwnError` is expected to fail.

**Cost.** None yet.
