# A region with a very sensitive line was left out for the central solve's own error

**How it showed.** Three of some 700 tuned grids, with lines that magnify thousands of times, had intervals refused that commit 6e708a46 had saved. In one of them that commit saved all four intervals, the outside judge passed them, and the second is now refused. Nobody was at fault.

**Found by.** A tester, on real processes.

**Cause.** This came with [the cure for an island's last watts](imbalance-beside-a-loop.md). The capacitor's owner withholds an ordinary round that was right, so the interval goes to the central solve. That solve was in fact exact. It allows the rounding of its outputs to move a full line by 0.008 MW,
which it works out on the whole network. But it then ran each region's own check of the rounded outputs, which allowed 0.0021 MW at most, and less where its one trial underrated the capacitor. The two bounds disagreed, so the
solve failed as not accurate enough, and the capacitor's owner was left out for that.

**Fix.** In a central solve, a region whose capacitors magnify at all allows its lines the same 0.008 MW, and 0.0003 more. A leader gains nothing by that, since the exact checks still hold the outputs to a milliwatt before they are rounded, and the
region rounds them itself. An ordinary round keeps the tighter bound, because nobody there sees the whole network.

Of 9,941 grids with one or two tuned capacitors, 31 had a region left out in this way, and now 2 have. In neither is a line at fault: with its boundary held, the region's capacitor magnifies the rounding on its way to that boundary.
That is [another bug](../network/resonance-with-the-boundary-held.md). By an exact power flow, no line in any dispatch of those grids is over by 0.01 MW.

**Test.** `TestARegionWithASensitiveLineIsNotLeftOutForTheCentralSolvesOwnError` and `TestARegionAllowsTheCentralSolveAllTheRoundingThatItHasChecked`.

**Cost.** Such a line may be published up to 0.0083 MW from its limit, where that was 0.003. It is a rule of format 2.
