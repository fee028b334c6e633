# An island's last watts overloaded a pair or an interface beside a capacitor

**How it showed.** We took two pools in which [an island's last watts had overloaded a line](imbalance-beside-a-loop.md), and restated that line's rating as an interface, or as an emergency rating under N-1.
With the rating, the interval is now refused. With either of the others it was saved, and the outside judge found the line 0.013 or 0.022 MW over. Every region was present, nothing was listed, and no outage was unchecked.

**Found by.** A tester, on real processes.

**Cause.** As in that bug, the judge takes up an island's imbalance at its first bus and not at our slack bus, and a series capacitor magnifies the watts on their way between the two. That bug's cure had two gaps.
A region withheld an ordinary round only for a sensitive line whose normal rating was nearly full (`checkInsensitive`), so these intervals never reached the central solve. And that solve's check with the first bus saw ratings and interfaces, but no pairs.

**Fix.** A region now withholds an ordinary round if any of its lines carries over 100 times what is put in at its first bus, whatever limits that line has. The central solve holds every rating, interface and checked pair to one rule:
at the rounded outputs, its overload must be within 0.01 MW of the one that is listed, both by our slack bus and by the first bus. If it is not, the owner of the capacitor that is most to blame is left out, and never a region that merely has the first bus.

**Test.** `TestAnIslandsLastWattsOverloadNoInterfaceBesideACapacitor`, `TestAnIslandsLastWattsBreakNoPairBesideACapacitor`, `TestNoTunedGridHasAPairBrokenByItsLastWattsOrAShadowPriceWithTooFewDecimals`
and `TestOnlyTheCapacitorsOwnerIsLeftOutForAnIslandsLastWatts`.

**Cost.** We drew grids with a capacitor that cancels a loop to within a thousandth, and limited them by pairs alone. Of 798 that had been dispatched, 61 were wrong. Now 667 are dispatched, and none is wrong. Some of the rest are lost to [the margin for a later absence](imbalance-beside-a-loop.md).
A pool with such a region ends every interval in the central solve, and so discloses its data to the replicas. Earlier builds make no link with this one. A grid without a capacitor is not affected.
