# A discarded file was taken again

**How it showed.** An old outage opened another line, and 50 MW were shed.

**Found by.** A test of renumbered lines.

**Cause.** A file counted as written for the rest of the run.

**Fix.** It does so until it is taken or discarded.

**Test.** `TestADiscardedFileCountsOnlyOnceItIsWrittenAgain`.

**Cost.** None.
