# A CSV file that was cut off was bid

**How it showed.** A writer stalled in the middle of a number, and 11 MW were bid for 1,150. Had it stopped between two rows, the missing loads would have
fallen back to earlier ones, or to the base case.

**Found by.** The review of 582b9f50.

**Cause.** The agent took any file that had stood still for half a second.

**Fix.** Still open for some files that have never had an `end` line, and no reader can mend that. Every file must now end with a line break, and is not taken if it changes while it is read. A
file may close with the line `end`, and once one has been taken so, every later one must. A `loads.csv` without that line is turned away if a bus that had a row has none.
That catches every cut between the rows of a feed that writes only the newest interval, once it has written one whole file.

What is left is a cut after which every bus still has a row in force, or a cut in another file. Rows hold until they are changed, and an outage that is over may be deleted. So what the writer leaves is, byte for
byte, a whole file that another operator means, after the same history. A reader that turns it away for the one turns it away for the other, and with it every feed that has no `end` line.
We also thought of refusing a file that is open for writing, but that misses a writer which has died, and an agent cannot ask that of another user's file.

**Test.** `TestFileThatIsCutOffInANumberIsNotBid`, `TestAFileWithNoEndLineIsNotBidIfCutOffBetweenRows`,
`TestAFileThatHasHadItsEndLineIsNotBidWithoutIt` and `TestFilesThatChangeWhileTheyAreReadAreNotTaken`.
`TestAFileWithNoEndLineIsNotBidIfCutOffAfterEveryBusHasARow` is expected to fail.

**Cost.** A feed that leaves out the last line break is turned away until it is mended. So is one that means to put a bus back to the base case by leaving it out, until it closes its file with `end`.
