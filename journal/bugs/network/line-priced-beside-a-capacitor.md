# Replicas that all lie can price a line that is not full, in a region with a tuned capacitor

**Mended since,** by [allowances that a capacitor cannot widen](../../decisions/capacitors-and-allowances.md). The rest of this entry is from before that.

**How it showed.** A radial line was rated at just the 4,000 MW of load behind it, where a $300 unit stood. Elsewhere in its region, an idle loop magnified a million times.
Replicas that all lie made a central solve as if the rating were 21 W less. Every agent sealed it, and the price was $300 for $35, which is $1.06 million an hour.
With a loop of 300,000 times that worked in two intervals of three, and with 100,000 times or no capacitor it was turned down. An honest witness would turn it down too.

**Found by.** A tester, on real processes.

**Cause.** A line gives way by 5 to 20 W, so one that is met exactly has no price. A region sees that each priced line is at that relaxed limit, to a milliwatt and a share of its figures for the arithmetic.
That share is multiplied by the most that the region's capacitors magnify anywhere, for every line alike, and here it had grown beyond the relaxation.

**Fix.** Still open. We worked out each line's own magnification, from the same trial that gives the region's, and measured honest dispatches against allowances that follow it.
The grids were drawn with capacitors that magnify up to ten million times. Each figure is the most of its allowance that an honest dispatch used, so one above 1 would have been turned down.

| a line's allowance is magnified by | grids | in an ordinary round | in a central solve |
| --- | --- | --- | --- |
| the region's most, as today | 13,000 | 0.79 | 0.011 |
| the line's own, but at least 100 times | the same | **6.6**, and above 1 in 5 grids | 0.34 |
| the line's own | 9,000 others | **57**, and above 1 in 12 grids | no more than today |

The first two rows count only lines whose own magnification is under half of their region's. So a capacitor's rounding reaches lines that the trial finds quiet.
An ordinary round that is turned down goes to the central solve, which fails on some such grids, and [a like cure](../market/imbalance-hidden-in-magnified-injections.md) had intervals refused in that way.
Narrowing the allowance in a central solve alone would leave honest regions a margin of only three times. Nor would it be a whole cure, since a leader chooses the flows of an ordinary round too, and a line on the loop keeps the wide allowance. So neither was kept.

**Test.** `TestReplicasThatAllLieCannotPriceALineThatIsNotFullBesideACapacitor`, which is expected to fail.

**Cost.** None so far.
