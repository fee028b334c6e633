# A file that was rewritten under the products' new numbers lost a figure

**How it showed.** A region owed 30 MW of each of two products. A third was put first, and the file was rewritten as 10, 30, 30. Dispatches required 10, 0, 30.

**Found by.** A test of the fixes, on real processes.

**Cause.** An entry that equalled the last one under its number kept [its claim](../../decisions/claims.md), and so still moved.

**Fix.** A rule that guessed which entries were renumbered [failed in its turn](figures-followed-the-wrong-product.md). An entry that stays as it was is now [doubted](../../decisions/doubts.md).

**Test.** `TestNoLaterChangeHasAnOldFigureReadUnderTheNewNumbers`.

**Cost.** A figure that is edited under its old number counts for the product that has that number now.
