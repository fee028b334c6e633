# A bad file dropped an outage that was waiting for room

**How it showed.** Half of the quota was used, so a planned outage waited outside the vault. Another file was then cut off, and dispatches put 150 MW on the open tie.

**Found by.** A test of the inputs, on real processes.

**Cause.** Rows that waited got in only when the whole folder was taken again.

**Fix.** Far rows that switch equipment do not wait, up to 16 KiB at a time. The spool keeps the last good file of any others, and offers that by itself while the folder has a problem.

**Test.** `TestRowsThatWaitForRoomAreBidThoughAFileHasGoneBadSince` and `TestAPlannedOutageReachesAStandbyThoughForecastsWaitForRoom`.

**Cost.** The other rows are still lost with the folder, or with a restart while their own file is bad. `inputs.problem` names that file until it is written again.
