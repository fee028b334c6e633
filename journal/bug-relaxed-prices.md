# The watts by which limits give way can move a price by more than a cent

**How it showed.** Behind a full tie, an offer that rises from $60 to $3,000 over one MW sets a price a few cents under the exact $1,530. One of 1,600 small random markets had a price that was
more than a cent from the exact problem's. The most that we have seen is $1.79/MWh, on a stressed grid with hard limits.

**Cause.** Every limit gives way by 5 to 20 W, so that [prices are unique](unique-prices.md). The dispatch is the optimum of that altered problem, and where a price is very sensitive to a limit, those watts show.
Among 13,000 small awkward workloads, the outside judge, which allows for the watts on a limit but not for those on an island's balance, failed two on this. At the buses that it named, their prices were $0.25 and $0.11 from the exact ones.
The second had no steep offer: the watts on an interface moved two outputs by 240 W.

**Fix.** Still open. Three cures were considered, and two were run.

1. *Smaller relaxations everywhere.* A tenth as large cut one market's three errors from $0.44, $0.22 and $0.66 to $0.012, $0.004 and $0.11. That is no cure, and it would
   let a leader [choose between two full limits](bug-two-full-limits.md) ten times as often.
2. *Relaxations 256 times smaller, in just those intervals where that matters* ([shrink.patch](relaxed-prices/shrink.patch)). A steep marginal offer sends the interval to the central solve, which is made at both sizes. The smaller is used if
   only the prices move. That passes the test and the first of those workloads, and the second once it is sent there too. But no agent can tell whether the smaller size was called for, so replicas that all lie may use either in any interval.
   Where load ends 2 W beyond a unit's limit, they then had every agent's checks pass $300 for an honest $35: see the test in the patch. Ramps make such near fits common, since they start from outputs that have the last interval's watts in them. That is worse than the bug.
   Agents could turn the smaller size down wherever a limit or a unit is within some kW of full. But twin circuits, and a generator as large as its line, would then keep the error, and those replicas could still choose between the wrong price and the right one.
3. *The watts decide only which limits bind, and prices are worked out without them.* We did not build this. To leave no choice it must be done in every interval, and agents must check both solutions. Every slice and every region's boundary values would then carry a second set of angles,
   and every check of a limit would be made twice. It has no answer where taking the watts away would push a unit past its limit, so some such errors would remain.

**Test.** `TestTheWattsByWhichALimitGivesWayMoveNoPriceByACent`, which is expected to fail.

**Cost.** None so far.
