# An outage that could not be held to 0.01 MW was published as checked

**How it showed.** We drew small grids, and tuned a capacitor in each to cancel a loop after one outage. Of 3,000 draws, 26 had no outage counted as unchecked, and yet a pair that was over its rating, or priced and not full, by more than 0.01 MW.

**Found by.** A sweep of small grids with a tuned capacitor, under the independent check.

**Cause.** An outage counted as unchecked only if it had a factor above 1,000 on a tie or on a line of its own region. But what magnifies the rounding of an output is that factor times the lost branch's own share of the output,
which beside a capacitor can be far above 1. And a factor of millions on a third region's line was not looked at.

**Fix.** The factor is now multiplied by the most that the lost branch carries of 1 MW sent between two buses that its region knows. The region is told of each priced pair in which its outage has a part, so those factors count too.
Of 8,000 tuned grids, none then had a wrong flow or bus price unless an outage was counted as unchecked. The same outages are guarded against as before.

**Test.** `TestAnOutageBesideATunedCapacitorIsHeldExactlyOrCountedAsUnchecked` in `internal/power/coordinator`.

**Cost.** A few more outages count as unchecked, and the count can change with the prices. A region still cannot see how far another's inner capacitors magnify that one's own outputs. The bound leaves about ten times room for that.
