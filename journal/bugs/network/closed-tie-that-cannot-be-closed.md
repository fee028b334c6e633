# A file that gives a closed tie an open one's reactance has intervals refused

*Ended in format 5: see [the held region](../../decisions/held-as-bid.md). The rest is as it stood before that.*

**How it shows.** A tie is open in the files, and one of its regions has closed its own end by an input. New files, in which it is still open, give it a reactance of 1e12. `rotate`, `propose` and `consent` all pass.
Once they are in force, intervals are refused: "region 1 is absent, and cannot be held: region 1: branch 5: its reactance is too large to carry power". It also shows if the agent is up at the change. A restart of the agent does not help.
With a reactance of 0.2 there is a dispatch. 42341437 does the same. An input that takes the tie out again ends it.

**Found by.** A test of amendments on real pools.

**Cause.** A refit puts the roster's reactance on the tie, and keeps its signed status. `TakeChanges` [opens a line](held-branch-lost-its-inputs.md#three-more-from-a-second-test-on-real-pools) that is then not valid, but not a tie. Doing so for a tie has not been tried.

**Test.** `TestARegionCanBeHeldThoughATieThatItClosedCanNoLongerBeClosed` is expected to fail.
