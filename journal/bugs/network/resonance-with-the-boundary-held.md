# A region is left out if its capacitor resonates with its boundary held

**Mended since,** by [the take-back](../../decisions/take-back.md): the watts are no longer published, and nothing is rounded. The rest of this entry is from before that.

**How it showed.** In 2 of 9,941 small grids with one or two tuned capacitors, the central solve failed and an honest region would have been left out. In one of them no branch carries over 31 MW of 1 MW sent between any two buses.

**Found by.** A sweep of small grids, while [another bug](../market/central-solve-fails-on-a-sensitive-line.md) was being mended.

**Cause.** A region checks that its rounded outputs put the same power on its boundary buses as was scheduled, with their angles held. It allows for its rounding, but by at most 10 W for each of its units and loads.
With the angles held, these two capacitors all but cancel the other lines. They made 99 W and 125 W of the rounding, where 80 W and 90 W were allowed.

**Fix.** Still open. With a hundred times the allowance both grids were dispatched, and by an exact power flow no line was over by more than 13 W beyond what was listed. We did not keep that.
The bound is all that limits the difference between a stand-in, which has the scheduled injections, and the rounded outputs at which its region is held. A central solve works out what the rounding does only for the regions that are present, and only in that interval's network.
So a wider bound might let a later absence, and a neighbour's switching, overload a line with nothing listed. We have not built such a case, but a region that is left out is the lesser harm.
A stand-in that also stated its rounding would need no such bound. That has not been built.

**Test.** `TestARegionWhoseCapacitorResonatesOnlyWithItsBoundaryHeldIsDispatched` in `internal/power/coordinator` is expected to fail.

**Cost.** None yet.
