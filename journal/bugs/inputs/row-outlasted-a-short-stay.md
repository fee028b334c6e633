# A row outlasts its line's short stay in the region (open)

**How it shows.** A row rates a line that a scheduled amendment is to bring from a neighbour, and that amendment is undone. The line later comes for two intervals, goes back, and comes again.
The agent then bids that row, though [equipment that comes back](../../../docs/procedures.md) should do so without its old inputs. 42341437 does the same.

**Found by.** The random test of inputs, with 1 of 6,000 new seeds. It has not been tried on real processes.

**Cause.** By reading, the region sat out those two intervals, so the store still takes the row for one whose change was postponed. [An offer waits in the same way](../../reviews/changed-tests-inputs.md), so the test's model may be what is wrong. No cure has been tried.

**Test.** `TestALineThatComesBackBringsNoRowFromBeforeItsFirstStay` plays that seed, and is expected to fail.
