# Thousands of equal amounts that are milliwatts from a whole watt are still all rounded the same way

**How it showed.** A region had 6,000 equal units, each of which ran about 9 mW above a whole watt, and another region had a series capacitor that magnified 431 times. A tie was 0.020 to 0.024 MW over its emergency rating after an outage that was published as checked, and nothing was listed.
With 2,501 such units and a normal rating instead, their region was left out, though it has no capacitor. Both pools pass if the units run a quarter of a watt or so from a whole one.

**Found by.** A tester, on real processes.

**Cause.** [The rounding whose errors cancel](bug-equal-amounts-rounded-alike.md) never moves an amount that is within a hundredth of a watt of a whole one (`leastErrorWatts`), so that a unit that is off stays off. Such errors still add up, by as much as 10 W for each thousand equal amounts.
One output in fifty falls there by chance, and whoever rates the tie can aim for it.

**Fix.** Still open. No fix has been tried yet. The likely cure is to exempt only an amount that is at a limit of its source, or to lower the threshold to 0.0001 W.
The first would still leave units that are fixed at such a figure, which their region chooses. Either changes a rule that agents are held to.

**Test.** `TestTheRoundingOfEqualUnitsThatAreMilliwattsFromAWholeWattBreaksNoPair` and `TestARegionWhoseEqualUnitsAreMilliwattsFromAWholeWattIsNotLeftOutForAnothersCapacitor` are expected to fail.

**Cost.** None yet.
