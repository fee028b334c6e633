# Tests changed with the warm barrier

- `TestAThousandEqualUnitsAtOneBusFailNoCentralSolve` no longer expects to fail. It keeps its pool, and adds 3,000 units, two more loads, and the same pools with bids.
- `TestACascadeThatCannotBeForeseenLeavesOutItsRegionInTime` **has another workload.** It demanded that a region with 120 plants be left out.
  Since offers weigh by their size, that solve ends in a checked schedule after 7.9 s, with 11 passes that the region answers for in place of 22. So the test failed on a right answer.
  That pool must now be solved within 15 s, in `TestAHiddenCascadeOfSmallPlantsIsSolvedInTime`. The old test keeps its times and assertions, with 60 plants of twice the rating, which stay hidden for longer.
  We searched for that workload. These were all solved, and so blame nobody: 168 plants, stronger decoys, dearer plants (80 and 120), no other huge offers, and only 10 s left.

Checked by someone who did not write them: both are as strict.
The old cascade test was wrong to demand that a region be left out when its pool is solved in time. Its pool now has a tighter limit and must end in a schedule.
The new workload is no lucky pick. With 50, 60 or 75 plants the region is left out after 15.7 to 15.8 s of work, and 60 and 75 end the same way without the new weights.
With 40, 90, 105 or 120 the pool is solved, in 7.9 to 13.3 s. No size that was tried fails the solve or blames another region.
