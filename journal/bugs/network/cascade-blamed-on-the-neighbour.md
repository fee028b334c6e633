# A cascade that outlasts half the time can be blamed on the neighbour whose lines it fills

**How it showed.** Take the pool in which [a cascade was cut short](cascade-cut-short.md), and give its solve too little time. The honest city is left out. More plants, or offers that make each iteration dearer, would have the same effect.

**Found by.** A tester, on real processes.

**Cause.** Each line's first overload is charged to the line's owner, though the outages are all another region's. The solve without the city then succeeds, since a held importer buys nothing from the plants. That shows that the trade is hard to solve, and not whose fault it is.

**Fix.** Still open. We considered charging a pass to the region whose outage it is, and did not build that. A liar could then rate its own lines so that an honest neighbour's outages fill them in turn, and have that neighbour left out. The experiment succeeds without either region, so it cannot tell the two cases apart.

One cure would blame neither. It would leave out the pairs between the two regions, and count those outages as unchecked. Either region can already drop those pairs by misstating its own figures. It has not been built.
[Listing a flood](../../decisions/magnified-outages.md#listed-and-not-counted) would now make that easy. But these pairs have plain factors, and no agent can see a cascade. So replicas that all lie could let go of any pair between regions, on any grid, and one liar could move the pool's prices by a stall. That is worse than the bug.

We tried to end the cascade instead, by [looking ahead by factor](cascade-blamed-on-the-neighbour/by-factor.patch) as well as by flow, since an idle plant's line carries nothing. The city was then left out with 100 or 200 ms left, where before it was only with 100.
We did not trace why. A liar could in any case hide its pairs behind idle lines with larger factors.

We also [charged each pass to the region whose units moved more](cascade-blamed-on-the-neighbour/by-movement.patch). The city then stayed in at all six time limits, and the plants' region was left out with 100 ms left.
That passes the test, but only moves the blame. The very same data arise if the plants are honest and the city has rated its feeders to fill in turn, so no experiment on them can find the liar. Only a solve that ends the cascade can spare both.

**Test.** `TestACascadeThatOutlastsHalfTheTimeIsNotBlamedOnTheNeighbourWhoseLinesItFills` in `internal/power/coordinator` is expected to fail.

**Cost.** None.
