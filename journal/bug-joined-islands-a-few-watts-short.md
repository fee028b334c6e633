# Islands that only a held region feeds were short once they are joined

**How it showed.** Two of region 1's units each fed a load of region 2, as separate islands. Region 1 was cut off, and region 2 closed the line between the loads. Two shortages of 1 W were listed, the price went from $0 to $5,000, and region 2 owed $200,153 an hour where it had owed $153.
Under hard limits, every interval was refused until region 1 was back.

**Found by.** A tester, on real processes.

**Cause.** Each island was left short by its whole relaxation, of 2.5 to 5 W, and joined they are short by the sum. [A cure for overloads beside capacitors](bug-imbalance-beside-a-loop.md) had an absence allow an island 5.3 W, in place of 25 W or more. It takes islands in which no unit can move, and whose loads are unchanged to the watt.

**Fix.** We undid that part of the cure, before any release had it. The bug that it mended takes a tuned capacitor, and puts a line some hundredths of a MW over. This one took no capacitor, and moved money or stopped the pool.
The old bound has room for five such islands at the least, and not for any number. A whole cure would let an island's bound be the sum of the imbalances that its stand-ins were left with, which every agent on the island would have to check.

**Test.** `TestIslandsThatOnlyAHeldRegionFeedsAreNotShortOnceTheyAreJoined`. `TestADozenIslandsThatOnlyAHeldRegionFeedsAreNotShortOnceTheyAreJoined` is expected to fail.

**Cost.** A held region's line can again be overloaded by an absence's watts, beside a capacitor.
