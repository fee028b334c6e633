# After one missed interval, good files were turned away for ever

**How it showed.** An agent had `wait_for_inputs` and `max_jump_mw`, and its feed of files missed one interval. Every later file was rejected for a jump in that interval, and the region never returned. A true step did the same.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** Files were checked from the interval after the last one that the region had opened. A region that sits out opens none, so that stayed at an interval which was long past, and for which the new files had no loads.

**Fix.** Files are checked from the interval after the last one that is past, with the region or without it, against what had been accepted until then. Files that begin after the next interval, and are turned away while it is still open, are read again once it has passed. Our first cure did that only with `wait_for_inputs`, and a second tester had good files turned away by an agent that had not yet caught up. Our second also tried files again that had a row in force, and a third tester had a typing error get in so. Our third judged files once more after each start, and [had both faults](files-judged-again.md).

**Test.** `TestATypingErrorInTheRowInForceDoesNotGetInByItself`, `TestFilesAreNotHeldToAnIntervalThatPassedWithoutTheRegion` and `TestFilesThatAreJudgedBeforeTheAgentHasCaughtUpAreJudgedAgain`.

**Cost.** None.
