# An old disk passed for whole if the date of the inputs had stood still

**How it showed.** An outage was given while the loads were late, and was dispatched. The disk then went back to before it. The next loads made the region
fresh, with the line in service.

**Found by.** The review of 582b9f50.

**Cause.** One number, the date of the inputs, told both how fresh they were and whether any were lost.

**Fix.** The agent stores the interval of each bid. A dispatch that covers the region in an interval which this disk never opened shows a loss, whatever its
date. A cure of the date alone had a whole disk called lost when `feeds` was set.

**Test.** `TestAnOldDiskIsFoundEvenIfTheDateOfTheInputsStoodStill`, `TestAWholeDiskIsNotCalledLostWhenFeedsIsSet`, and the random histories of
`TestEveryFolderFromBeforeTheLastSavedBidIsFound`.

**Cost.** Every copy from before the last saved bid needs a restatement, even one that lacks nothing.
