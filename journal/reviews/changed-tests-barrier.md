# Tests changed with the warm barrier

- `TestAThousandEqualUnitsAtOneBusFailNoCentralSolve` no longer expects to fail. It keeps its pool, and adds 3,000 units, two more loads, and the same pools with bids.
- `TestACascadeThatCannotBeForeseenLeavesOutItsRegionInTime` **has another workload, which nobody else has checked yet.** It demanded that a region with 120 plants be left out.
  Since offers weigh by their size, that solve ends in a checked schedule after 7.9 s, with 11 passes that the region answers for in place of 22. So the test failed on a right answer.
  That pool must now be solved within 15 s, in `TestAHiddenCascadeOfSmallPlantsIsSolvedInTime`. The old test keeps its times and assertions, with 60 plants of twice the rating, which stay hidden for longer.
  We searched for that workload. These were all solved, and so blame nobody: 168 plants, stronger decoys, dearer plants (80 and 120), no other huge offers, and only 10 s left.
