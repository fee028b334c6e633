# Two loops with series capacitors, each within its bound, overloaded a line between them

**How it showed.** We drew 4,000 small grids with one or two tuned capacitors, and ran an exact power flow on the published outputs. In 55, a line inside a region was over its rating, or over its listed overload, or under that,
by more than 0.01 MW. The worst was 0.13 MW. We played five of them in a real pool, and it sealed all five. Each of the 55 had two capacitors.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** A loop between regions may magnify a transfer 1,000 times, and so may a loop inside a region. Nothing bounded their product, since an equivalent does not show the second.
Outputs are published to the watt, so one region's rounding could move another's line by a million times as much. That region checks its lines at the scheduled angles, which lack the rounding.
This is what was left of [the loop that carried a false 170 MW](../../decisions/floods.md#two-wild-figures). One such loop alone gave no wrong answer in those grids.

**Fix.** An equivalent now states its region's `Gain`, if that is over 4. The rule against resonance counts what crosses such a region as many times more, so that the product is at most about 4,000.
It is part of the network that a stand-in saves, so the saved networks are still safe to go back to, and the region that switched is the one that is left out. On the same grids, the worst error is now 0.005 MW.

The figure is the region's word. One that understates it can only misplace the flows on its own lines. Only a region that has enrolled a capacitor may state one, and it could as well have that gain in truth.

**Test.** `TestTwoLoopsThatMultiplyCannotOverloadALineByTheLastDecimalOfAnOutput`, and the others in its file.

**Cost.** Such an equivalent takes 12 more bytes, in an encoding that format 1 did not have. Of those 4,000 grids, 585 more are refused whose answers had been right, for the rule goes by the network and not by which lines are full.
A region with a gain of 1,000 leaves its neighbours room to magnify what crosses it only 4 times. That is one more way [to have a neighbour left out for switching](line-tuned-to-a-neighbours-switching.md).
A stand-in that format 1 left states no gain.
