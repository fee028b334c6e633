# An honest region whose capacitor all but cancels a loop is left out

**How it showed.** Seed 14033879 of the simulator's mixed faults with drawn limits leaves region 7 out of its first interval, though nobody lies.

**Found by.** The review of 582b9f50.

**Cause.** That region's series capacitor magnifies flows over 1,000 times. The rule against resonance goes by that figure alone, so it treats a network that came about by chance like one that was tuned.

**Fix.** Still open. That seed's factor is 6,855, at which the last decimal of one output moves a flow by 0.007 MW. We tried a bound of 10,000, with the central solve [checking what rounding does](loop-that-resonates-inside-a-region.md).
The seed then passes, and so did 3,417 of 3,443 tuned grids between the two bounds, with no wrong answer. But a network that is saved must stay solvable when a region on the loop falls silent, and its lines and rounded outputs are then beyond that check.
With one region absent, two tuned grids had a line overloaded in silence and one had its interval refused, where none had before. A wrong answer is worse, so the bound stays.

**Tried again in format 3,** where nothing is rounded. The silent overloads are gone: `TestSurveyOfTunedGrids` with `-tuned 2500` found none over 27 W, and no wrong answer, at any of these bounds. Three other things stand in the way.
The first four columns are of 867 tuned grids, each played whole, and then with a region held at 1.2 and 3 times the load.

| bound | beyond it | of the rest, a region left out | so with N-1 | with N-1, judged wrong | lines that [price a neighbour out](held-row-prices-a-neighbour-out.md), at a cap of $700 |
| --- | --- | --- | --- | --- | --- |
| **1,000** | 663 | 2 | 5 | 0 | 8,000 |
| 10,000 | 308 | 2 | 64 | 51 | 800 |
| 100,000 | 0 | 2 | 293 | 77 | 80 |

The screener's own bound on angles leaves those regions out. Each wrong dispatch that we read counted one outage too few as unchecked. Both look curable. The last column decided it: at the default cap a higher bound would put that attack within reach of
a region of any size. So that bug must be cured first.

Within the bound, a region is still left out now and then if its own capacitors magnify its rounding to more than 3 kW on a full line, or tenfold at its boundary. That was 24 of about 6,200 tuned grids with a magnification under 10,000.

**Format 4** keeps such a network out, by [the bound on compensation](../../decisions/compensation-bound.md). The bug stays where the members have allowed more.

**Test.** `TestAnHonestRegionWhoseCapacitorAllButCancelsALoopIsDispatched` is expected to fail.

**Cost.** None yet.
