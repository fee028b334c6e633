# A correction undid the request that had mended a loss

**How it showed.** An agent came back with an old folder, and found the loss. Its feed sent everything again for interval 5, and then its usual correction of that interval, with `?after=3`. That got 204. The dispatch had 110 MW of load where 129 had been confirmed, and was called fresh. So were later ones.

**Found by.** A tester of the core, on real processes.

**Cause.** Once a list had come as a whole, the agent vouched for all earlier requests. But a request takes the place of its interval's list, so the correction removed the whole list, and built on the old folder.

**Fix.** A whole list vouches only for later intervals, and only until it is deleted. While inputs are lost, nothing else vouches for a request with `?after=`. Our first cure still took a `{}` for a whole list of loads, as the same tester showed. Another had a correction count as restated once the list that it built on was deleted. A list that has been corrected now restates nothing.

**Test.** `TestACorrectionDoesNotRestateWhenTheListThatItBuiltOnIsTakenBack`, `TestACorrectionDoesNotUndoTheRequestThatMendedALoss`, `TestAWholeListThatHasBeenReplacedVouchesForNothing` and `TestAWholeListVouchesOnlyForLaterIntervalsAndOnlyWhileItStands`.

**Cost.** After a start, a feed of changes must send its corrections of that one interval as whole lists.
