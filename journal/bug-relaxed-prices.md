# The watts by which limits give way can move a price by more than a cent

**How it showed.** Behind a full tie, an offer that rises from $60 to $3,000 over one MW sets a price a few cents under the exact $1,530. One of 1,600 small random markets had a price that was
more than a cent from the exact problem's. The most that we have seen is $1.79/MWh, on a stressed grid with hard limits.

**Cause.** Every limit gives way by 5 to 20 W, so that [prices are unique](unique-prices.md). The dispatch is the optimum of that altered problem, and where a price is very sensitive to a limit, those watts show.

**Fix.** Still open. We tried relaxations a tenth as large on one such market. Its three errors fell from $0.44, $0.22 and $0.66 to $0.012, $0.004 and $0.11, which confirms the cause, but is no cure. It would also
let a leader [choose between two full limits](bug-two-full-limits.md) ten times as often. Using the watts only to decide which limits bind, and pricing without them, has not been tried. Agents would then have two solutions to check.

**Test.** `TestTheWattsByWhichALimitGivesWayMoveNoPriceByACent`, which is expected to fail.

**Cost.** None so far.
