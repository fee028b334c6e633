# A held region kept its old limits on a redrawn interface

**How it showed.** One amendment enrolled a region's new file and redrew an interface, while the region was down. With the same limit written the other way round, 32 MW went where 20 were allowed. With the number on another line, 79 MW did. No dispatch listed either.

**Found by.** A test of amendments on a real pool. No release has the bug.

**Cause.** A refit kept the signed limits of each number, whatever the new file had.

**Fix.** The enrolled stand-in lists the interfaces that its file changes, with their former limits, and says which numbers stand for another sum. Those take the file's limits. So does a signed limit that a former file had.
Any other is an input, and stays. If the file has changed that limit too, the tighter holds. So it does if the sum is another and the change was in an earlier file that the pool cannot open.

**Tests.** `TestAHeldInterfaceHasItsNewFilesLimitsAndTheInputsThatOutlastThat`, `TestAHeldLineHasAnUnevenAngleLimitJustWhileItIsClosed`.

**Cost.** About 20 bytes for each changed interface.
