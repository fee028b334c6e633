# A CSV file that was cut off was bid

**How it showed.** A writer stalled in the middle of a number, and 11 MW were bid for 1,150. Had it stopped between two rows, the missing loads would have
fallen back to earlier ones, or to the base case.

**Cause.** The agent took any file that had stood still for half a second.

**Fix.** Still open for a file that has never had an `end` line. Every file must now end with a line break, and is not taken if it changes while it is read. A
file may close with the line `end`, and once one has been taken so, every later one must. Without that line, what a writer leaves between two rows is byte for
byte a whole file that an operator could mean, so no reader can tell. To demand it of all would turn away every existing feed. We also thought of refusing a
file that is open for writing, but that misses a writer which has died.

**Test.** `TestFileThatIsCutOffInANumberIsNotBid`,
`TestAFileThatHasHadItsEndLineIsNotBidWithoutIt` and `TestFilesThatChangeWhileTheyAreReadAreNotTaken`.
`TestAFileWithNoEndLineIsNotBidIfCutOffBetweenRows` is expected to fail.

**Cost.** A feed that leaves out the last line break is turned away until it is mended.
