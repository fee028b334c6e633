# The loss of a unit was skipped if a tiny one survived

**How it showed.** With 0.9 kW left beside 10⁷ MW, the contingency was counted as skipped.

**Found by.** [A review of reserves](../../reviews/attack-reserves.md).

**Cause.** What survives is the island's capacity less the lost units', and under 10⁻¹⁰ of the whole was taken for rounding.

**Fix.** In part. Format 4 checks it down to 10⁻¹¹, and keeps its pairs down to 10⁻¹³, which is 1 W beside 10⁷ MW. Less is still skipped. A whole cure needs the fleet's power flow, and each part's pickups, to 32 digits. That was not built.

**Test.** `TestAVastUnitIsPickedUpByATinyOne`. `TestAVastUnitIsPickedUpByOneOfUnderAWatt` is expected to fail.

**Cost.** None.
