# 1.250 MW among tabs was bid as 1.25

**How it showed.** A spreadsheet that groups thousands with a point saved 1,250 MW so. The agent bid it with no error.

**Found by.** A test of an agent's files.

**Cause.** A point was doubted only among semicolons, though a decimal comma is read among tabs and bars too.

**Fix.** It is doubted unless commas part the cells, or another number shows a decimal point.

**Test.** `TestAPointCouldGroupThousandsUnlessCommasPartTheCells`.

**Cost.** Such a file is refused if all its fractions have three digits, and all its numbers are from 1 to 1,000.
