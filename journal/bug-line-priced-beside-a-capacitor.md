# Replicas that all lie can price a line that is not full, in a region with a tuned capacitor

**How it showed.** A radial line was rated at just the 4,000 MW of load behind it, where a $300 unit stood. Elsewhere in its region, an idle loop magnified a million times.
Replicas that all lie made a central solve as if the rating were 21 W less. Every agent sealed it, and the price was $300 for $35, which is $1.06 million an hour.
With a loop of 300,000 times that worked in two intervals of three, and with 100,000 times or no capacitor it was turned down. An honest witness would turn it down too.

**Found by.** A tester, on real processes.

**Cause.** A line gives way by 5 to 20 W, so one that is met exactly has no price. A region sees that each priced line is at that relaxed limit, to a milliwatt and a share of its figures for the arithmetic.
That share is multiplied by the most that the region's capacitors magnify anywhere, for every line alike, and here it had grown beyond the relaxation.

**Fix.** Still open.

**Test.** `TestReplicasThatAllLieCannotPriceALineThatIsNotFullBesideACapacitor`, which is expected to fail.

**Cost.** None so far.
