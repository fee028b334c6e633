# A new reserve product took a dropped one's obligation

**How it showed.** An upward product was dropped, and a downward one later got its number. 180 MW of that were required and awarded.

**Found by.** A test of amendments and upgrades, on real processes.

**Cause.** Products had no identity beside their numbers.

**Fix.** [Each input has a claim](../../decisions/claims.md). One for a product or a zone that is dropped or replaced lapses, with a warning. So does a figure in `region.json`, which the bid then sets to 0.

**Test.** `TestANewProductDoesNotTakeADroppedOnesInputs` and `TestANewProductDoesNotTakeADroppedOnesFiguresInTheRegionsFile`.

**Cost.** Only 55123b86 consents to such an amendment. If the new product is to have the very same figure as the old one had in `region.json`, that must be given as an input.

## A product that moves to a dropped one's number

The first of three products was dropped, and a file's obligations of 30, 30 and 80 MW were rewritten as 30 and 80. The region bid only the 80, since the first row looked unchanged and so had lapsed.
It bid both while figures still followed their products. [A second reading](../../reviews/changed-tests-cuts-and-doubts.md) found it with the test that had been removed.

A figure in a file is now [doubted](../../decisions/doubts.md) when another product or zone is moved to its number, even if it had lapsed earlier. So a region whose file has only the dropped product's figure sits out too, until it answers.
A request's figure still lapses, since nobody can have renumbered it.
`TestARenumberedFileLosesNoFigureThatEqualsADroppedProducts` and `TestAFileLosesNoFigureThatMovesToANumberWhichWasGivenUpEarlier` show it.

## Still open

If the number goes to a product that is new, the same figure in a file does not count for that, and a warning says so. `TestANewProductsFigureCountsThoughTheOldOneHadTheSame`
The same cure would have each region with such a file sit out, though it has touched nothing. That was tried, and fails the two tests at the top, which demand that the region stays in.
