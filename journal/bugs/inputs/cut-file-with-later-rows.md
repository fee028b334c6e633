# A cut file passed for whole if each bus had a row for a later interval

**How it showed.** A `loads.csv` with no `end` line had its newest interval first, and was cut off in the rows of the coming one. Eighteen buses fell back to the base case, and were bid as fresh.
Also, a `loads.csv` with only its header line was turned away, though the documents and the agent's own messages advised just that.

**Found by.** A tester, on real processes.

**Cause.** [The check for a cut](cut-file.md) asked whether each bus had any row, and not whether that was in force. The advice was older than the check.

**Fix.** A bus that had a load in force in the next interval must still have one. If the file begins later than that, its first interval is compared.
A header line alone is still turned away, since a writer that dies before its first row leaves the same. The advice now says to add `end`.

**Test.** `TestAFileWithNoEndLineIsNotBidIfABusHasOnlyALaterRow` and `TestTheAdviceForAFileThatIsToSayNothingWorks`.

**Cost.** A feed that means to leave a bus at the base case until a later row must close its file with `end`.
