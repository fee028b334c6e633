# An amendment far from a held region had every interval refused

**How it showed.** In a pool with hard limits, an absent region imported 60 MW through its neighbour and through two lines of 50 MW in a third region.
The third retired one line, or left the pool. Every interval was then refused, for an overload of 8 MW or a shortage of 58 MW.

**Found by.** A reading of `changesLimits`, and then the simulator.

**Cause.** A signed stand-in gave way only after a change to its own region or a neighbour. Its flows cross the whole pool.

**Fix.** Any member that joins, leaves or enrols anew lets every held stand-in [give way](../../decisions/cuts.md). That is a rule of format 4.

**Test.** `TestAnAmendmentFarFromAnAbsentRegionStopsNoPoolWithHardLimits`.

**Cost.** Under a hard limit, more amendments refit the absent regions' stand-ins. Until those regions answer, an interval that has no dispatch with them whole ends in central solves.
