# A long schedule kept the agent from opening an interval, and from starting

**How it showed.** With any bound set, two weeks of one offer in a region of 2,000 buses took 8 to 12 s to check on a busy core, at each change to any file and
at each start. The patience is 5 s.

**Found by.** The review of 582b9f50.

**Cause.** The whole region was built and validated twice for every interval to come, under the lock that opening an interval needs.

**Fix.** Files are checked without the lock, and only the next interval with it. Each later interval's changes are applied to the data of the one before. Two
starts on that schedule with bounds, and two without, now take 0.8 s together.

**Test.** `TestCheckingALongScheduleDoesNotHoldUpAnInterval` and `TestAStartDoesNotBuildTheRegionForEachIntervalOfALongSchedule`.
`TestLaterIntervalsOfFilesAreHeldToTheSameBoundsAsTheNext` compares the quick check with the slow one on 1,000 schedules.

**Cost.** The region as a whole is no longer validated for distant intervals. Each row still is, and so is the whole when its interval opens.
