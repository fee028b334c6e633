# An offer floor above 0 left out the holders of gateways

**How it showed.** With a floor of $1/MWh, a region that held a gateway was absent from every dispatch.

**Found by.** A test of the fixes for wrong figures.

**Cause.** An equivalent unit has no price, and the check of the floor took that for $0/MWh.

**Fix.** A unit that is held at 0 MW offers nothing, and is not judged. Nor is an equivalent unit's input.

**Test.** `TestAnEquivalentUnitIsHeldToNoOfferLimit`.

**Cost.** None.
