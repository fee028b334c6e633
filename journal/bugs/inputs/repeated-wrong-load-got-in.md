# A wrong load got in by being sent again and again

**How it showed.** A jump of 900 MW got 422 eight times and then 204, and 310 MW was shed.

**Found by.** A test of the suspects from a reading of the code, on real processes.

**Cause.** One jump was allowed for each interval since the last good load, whatever had been refused meanwhile.

**Fix.** The vault keeps each refused jump. The allowance stops growing for any figure that is nearer to that one than to the last good one. It holds for exports and sums of capacity too.

**Test.** `TestALoadThatWasTurnedAwayDoesNotGetInByBeingRepeated`, and `TestTheFirstFiguresOfWhatIsTakenOverAreNoJump` for a step that has no good figure before it.

**Cost.** A true step beyond the bound looks the same, so it [stays out](true-step-in-files-never-got-in.md) too, and in a file keeps out the other files. The operator must reach it in smaller steps, or raise the bound.
