# A held region kept its old limits on a redrawn interface

**How it showed.** One amendment enrolled a region's new file and redrew an interface, while the region was down. With the same limit written the other way round, 32 MW went where 20 were allowed. With the number on another line, 79 MW did. No dispatch listed either.

**Found by.** A test of amendments on a real pool. No release has the bug.

**Cause.** A refit kept the signed limits of each number, whatever the new file had.

**Fix.** The enrolled stand-in lists the interfaces that its file changes, with their former limits, and says which numbers stand for another sum. Those take the file's limits.
Any other signed limit may be an input, and stays. If the file has changed that limit, the tighter holds. So it does if the sum is another and the change was in an earlier file that the pool cannot open.

**Tests.** `TestAHeldInterfaceHasItsNewFilesLimitsAndTheInputsThatOutlastThat`, `TestAHeldLineHasAnUnevenAngleLimitJustWhileItIsClosed`.

**Cost.** About 20 bytes for each changed interface.

## What the first fix broke

A second test on real pools found both. No release has them.

| how it showed | cause | fix |
| --- | --- | --- |
| 98 MW crossed an interface that an input limited to 30. | A signed limit that equalled a former file's, on either side, was taken for no input. Limits that crossed the new file's were dropped too. | That guess is gone. It only settles limits that cross, and angle limits, and both sides must be equal. |
| 98 MW went where an angle limit allowed 35, on a line that was open in the files, closed by an input, and turned round. | The enrolled stand-in had no angle limits for open lines, so the signed ones stayed, and pointed the wrong way. | It has them now. They are lifted last, from the branches that are held open. |

**Tests.** More cases in the two above, `TestAHeldLineThatWasOpenSomewhereHasItsNewFilesAngleLimits`, `TestAnUndispatchedRegionsOpenLineHasNoAngleLimit`.

**Cost.** A file [lifts no limit](held-input-or-former-file.md) until its region is back.
