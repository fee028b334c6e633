# An island's last watts overload a pair or an interface beside a capacitor

**How it showed.** We took two pools in which [an island's last watts had overloaded a line](bug-imbalance-beside-a-loop.md), and restated that line's rating as an interface, or as an emergency rating under N-1.
With the rating, the interval is now refused. With either of the others it was saved, and the outside judge found the line 0.013 or 0.022 MW over. Every region was present, nothing was listed, and no outage was unchecked.

**Found by.** A tester, on real processes.

**Cause.** As in that bug, the judge takes up an island's imbalance at its first bus and not at our slack bus, and a series capacitor magnifies the watts on their way between the two. That bug's cure has two gaps.
A region withholds an ordinary round only for a sensitive line whose normal rating is nearly full (`checkInsensitive`), so these intervals never reach the central solve. And that solve's check with the first bus (`checkMoved`) sees ratings and interfaces, but no pairs.

**Fix.** Still open. No fix has been tried yet. The likely cure is for a region also to withhold an ordinary round if a sensitive line is in an interface or has an emergency rating, and for `checkMoved` to see the pairs.
That sends more intervals to the central solve, so [its own error](bug-central-solve-fails-on-a-sensitive-line.md) had to be mended first.

**Test.** `TestAnIslandsLastWattsOverloadNoInterfaceBesideACapacitor` and `TestAnIslandsLastWattsBreakNoPairBesideACapacitor` are expected to fail.

**Cost.** None yet.
