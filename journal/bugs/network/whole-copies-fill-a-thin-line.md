# A replica could fill a large region's line with whole copies of its report

**How it showed.** A hostile replica asked for the whole of every abridged report. Each took 3.2 s of the region's 1 Mbit/s, and it was sent three within six seconds. The pool was hurrying by then, and the region was left out.

**Found by.** The test below, after other changes had moved its timing.

**Cause.** The pause between copies began at the allowed delay, whatever a copy took.

**Fix.** It now begins at over three times a copy's time on the agent's own line.

**Test.** `TestALargeRegionOnAThinLineStaysInThoughALiarTakesItsFirstWholeReport`.

**Cost.** A correct replica that needs a second whole copy in an interval, and can borrow none, waits up to 10.5 s where it waited 1.
