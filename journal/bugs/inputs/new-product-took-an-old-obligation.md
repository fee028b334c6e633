# A new reserve product took a dropped one's obligation

**How it showed.** An upward product was dropped, and a downward one later got its number. 180 MW of that were required and awarded.

**Found by.** A test of amendments and upgrades, on real processes.

**Cause.** Products had no identity beside their numbers.

**Fix.** [Each input has a claim](../../decisions/claims.md). One for a product or a zone that is dropped or replaced lapses, with a warning. So does a figure in `region.json`, which the bid then sets to 0.

**Test.** `TestANewProductDoesNotTakeADroppedOnesInputs` and `TestANewProductDoesNotTakeADroppedOnesFiguresInTheRegionsFile`.

**Cost.** Only 55123b86 consents to such an amendment. If the new product is to have the very same figure as the old one had in `region.json`, that must be given as an input.
