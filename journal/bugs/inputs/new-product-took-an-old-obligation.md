# A new reserve product took a dropped one's obligation

**How it showed.** An upward product was dropped, and a downward one later got its number. 180 MW of that were required and awarded.

**Found by.** A test of amendments and upgrades, on real processes.

**Cause.** Products had no identity beside their numbers.

**Fix.** [Each input has a claim](../../decisions/claims.md). One for a product or a zone that is dropped or replaced lapses, with a warning. So does a figure in `region.json`, which the bid then sets to 0.

**Test.** `TestANewProductDoesNotTakeADroppedOnesInputs` and `TestANewProductDoesNotTakeADroppedOnesFiguresInTheRegionsFile`.

**Cost.** Only 55123b86 consents to such an amendment. If the new product is to have the very same figure as the old one had in `region.json`, that must be given as an input.

**A product that moves to a dropped one's number.** The first of three products is dropped, and a file's obligations of 30, 30 and 80 MW are rewritten as 30 and 80. The region bids only the 80, with no warning, since the first row looks unchanged.
It bid both while figures still followed their products. [A second reading](../../reviews/changed-tests-cuts-and-doubts.md) found it with the test that had been removed. To doubt such a figure should cure it, which was not tried.
`TestARenumberedFileLosesNoFigureThatEqualsADroppedProducts` shows it.
