# The loss of a unit was skipped if a tiny one survived

**How it showed.** With 0.9 kW left beside 10⁷ MW, the contingency was counted as skipped.

**Found by.** [A review of reserves](../../reviews/attack-reserves.md).

**Cause.** What survives is the island's capacity less the lost units', and under 10⁻¹⁰ of the whole was taken for rounding.

**Fix.** Under format 4 such a contingency has a power flow of its own, in which only the survivors put in their capacities. So nothing is subtracted. Each region checks its part of that, also where nothing survives.
A first try only lowered the bound to 10⁻¹³.

**Test.** `TestLostUnitsArePickedUpHoweverLittleSurvives`, down to 10⁻³⁰⁰ MW, and `TestNoRegionTakesAFalseAccountOfWhatSurvivesLostUnits`.

**Cost.** Each such contingency takes one more solve, and adds a region's and its neighbours' boundary angles to its brief. So does a unit that is alone in its island.
