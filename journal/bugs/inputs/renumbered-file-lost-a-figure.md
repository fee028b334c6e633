# A file that was rewritten under the products' new numbers lost a figure

**How it showed.** A region owed 30 MW of each of two products. A third was put first, and the file was rewritten as 10, 30, 30. Dispatches required 10, 0, 30.

**Found by.** A test of the fixes, on real processes.

**Cause.** An entry that equalled the last one under its number kept [its claim](../../decisions/claims.md), and so still moved.

**Fix.** It is taken as it stands if it would move onto a figure that is under the new numbers, or if it is the very figure that has left its old number. The same code reads `region.json` and the CSV files.
To take a whole file as renumbered at any edit is simpler, but one new offer would then send all the others to the wrong products.

**Test.** `TestAFileUnderTheProductsNewNumbersLosesNoFigureThatEqualsAnOldOne`.

**Cost.** A figure that is edited under its old number counts for the product that has that number now.
