# Flows and prices miss their tolerances beside a large factor (open)

**How it showed.** Beside an N-1 factor of 1,000 to 100,000, flows missed by up to 0.04 MW and prices by $0.07. A price of $32 billion is out by $0.27, where one bit of a reactance is worth $0.15.
Format 4 also guards against [an outage above 100,000](outage-beside-a-capacitor-not-guarded.md), where the misses grow with the factor. All these outages count as unchecked.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** The factor magnifies the rounding of 64-bit arithmetic: see [long prices](../../decisions/long-prices.md).

**Cure.** None has been tried. It would take wider arithmetic in the solve and in every check.

**Test.** `TestALongPriceIsRightToTheCent` is expected to fail. `TestAnOutageThatMagnifiesOverAHundredThousandTimesIsGuardedAgainst` passes.
