# A central solve gave up on a cascade with nearly all its time left, and left out an honest region

**How it showed.** Region 1 was a city with 24 feeders. Region 2 offered 48 cheap plants, and the loss of each plant's main line threw its output onto a feeder. Region 1 was left out of every interval after one second. Nobody lied.

**Found by.** A tester, on real processes.

**Cause.** The pairs came into view one pass at a time, on so many lines that [looking ahead](pairs-that-come-a-few-at-a-time.md) did not find them. The solve stopped at 400 iterations, after 0.3 s, and the experiment that followed blamed the owner of the lines.

**Fix.** Until half the time is spent, the 400 iterations are counted from the last pass that took in pairs. After that, nothing has changed. So the tester's pools are now saved whole. One whose cascade outlasts half the time [is still blamed on the wrong region](cascade-blamed-on-the-neighbour.md).

**Test.** `TestACascadeOverANeighboursLinesIsSolvedWhileThereIsTime` in `internal/power/coordinator`.

**Cost.** A cascade of cheap iterations can now use half the time before anyone is suspected, as one of dear iterations already could.
