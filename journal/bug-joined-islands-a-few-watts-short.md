# Islands that only a held region feeds are short once they are joined

**How it showed.** Two of region 1's units each fed a load of region 2, as separate islands. Region 1 was cut off, and region 2 closed the line between the loads. Two shortages of 1 W were listed, the price went from $0 to $5,000, and region 2 owed $200,153 an hour where it had owed $153.
Under hard limits, every interval was refused until region 1 was back. Commit 8ea4c56f does neither.

**Found by.** A tester, on real processes.

**Cause.** Each island was left short by its whole relaxation, of 2.5 to 5 W, and joined they are short by the sum. [An absence now allows an island 5.3 W](bug-imbalance-beside-a-loop.md), where it allowed 25 W or more, which was enough for five. It takes islands in which no unit can move, and whose loads are unchanged to the watt.

**Fix.** Still open, and nothing has been built. To go back to the wide bound would bring back overloads beside capacitors. A pool in which no branch is a capacitor could keep that bound, though agents would have to be taught to seal it.
A whole cure would let an island's bound be the sum of the imbalances that its stand-ins were left with, which every agent on the island would have to check.

**Test.** `TestIslandsThatOnlyAHeldRegionFeedsAreNotShortOnceTheyAreJoined` in `internal/power/coordinator` is expected to fail.

**Cost.** None yet.
