# Thousands of equal amounts that were milliwatts from a whole watt were still all rounded the same way

**How it showed.** A region had 6,000 equal units, each of which ran about 9 mW above a whole watt, and another region had a series capacitor that magnified 431 times. A tie was 0.020 to 0.024 MW over its emergency rating after an outage that was published as checked, and nothing was listed.
With 2,501 such units and a normal rating instead, their region was left out, though it has no capacitor. Both pools pass if the units run a quarter of a watt or so from a whole one.

**Found by.** A tester, on real processes.

**Cause.** [The rounding whose errors cancel](equal-amounts-rounded-alike.md) never moved an amount that was within a hundredth of a watt of a whole one, so that a unit that is off stays off. Such errors still added up, by as much as 10 W for each thousand equal amounts.
One output in fifty falls there by chance, and whoever rates the tie can aim for it.

**Fix.** Such an amount now goes to its farther watt too, if no other at its bus can make up the error. So a region's rounding adds up to a watt at most, whatever its amounts are, even if its units are fixed at them.
Only an amount that is whole but for the arithmetic, to a millionth of a watt, is never moved. A unit that is off, and a load that is served, are exactly whole.

**Test.** `TestTheRoundingOfEqualUnitsThatAreMilliwattsFromAWholeWattBreaksNoPair` and `TestARegionWhoseEqualUnitsAreMilliwattsFromAWholeWattIsNotLeftOutForAnothersCapacitor` in `internal/power/coordinator`,
and `TestNoAmountIsSoNearAWholeWattThatThousandsOfItsErrorsAddUp` in `internal/power/model/interior`.

**Cost.** It changes a rule that an answer to a central solve is held to, so earlier builds make no link with this one. No agent can be convicted by that rule. A shortage of a few milliwatts may be listed as a watt.
