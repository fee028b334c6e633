# A file that was restored under a running agent cancelled a plan

**How it showed.** A unit that was to stop made 118 MW, in silence.

**Found by.** A test of takeovers and restored folders.

**Cause.** Any file that changed counted as written.

**Fix.** The folder remembers its last 64 versions, and passes those over. So it does any other file whose date went back, if that would cancel a plan or a row in force. The rows that were taken stay, and `inputs.problem` names the file until it is written or touched.

**Test.** `TestAFileThatIsRestoredUnderARunningAgentIsNotTaken`, `TestARestoredFileThatTheFolderNeverHadCancelsNothing` and `TestAnEarlierVersionWithANewDateCallsOffNoPlanInSilence`.

**Cost.** Up to 4 kB written for each edit. A file that was prepared before the last one was written must be touched, if it changes a plan.

## What cannot be told apart

- A file has one row, gains a planned stop, and has one row again, with today's date. An operator who calls the stop off leaves the same bytes, dates and inode as `cp backup offers.csv`. The first must work, so both are taken, and the plan is named.
- Any version that drops a plan, switches equipment otherwise or goes back on a row in force is named in `warnings`: `TestABackupThatTheFolderNeverHadCallsOffNothingInSilenceThoughItHasLostItsDate`. One that only has other figures is what a forecast sends in every interval, so it is named only if the folder remembers its bytes.
- An older file that the folder never had may be a backup, or a derating that was prepared earlier. To pass over all of those was tried, and [a unit of 50 MW made 118](prepared-file-was-passed-over.md). So one that cancels nothing is taken.

## Recording the time

The cause is that a file's age is inferred from its date. So a file may now state it, in a first line `# tieline-written: TIME`, which the vault keeps with the file's digest. Dates then count for nothing, in any folder. Earlier programs read that line as a comment.
The tests are `TestABackupWithAnEarlierTimeChangesNoPlanWhateverItsDate` and `TestAFileWithALaterTimeCallsOffAPlanWhateverItsDate`.

That cures only the files that have the line. Three ways to cure the rest were thought through, and not built:

| way | why not |
| --- | --- |
| Demand the line. | Every feed that follows the documents would have its files rejected. |
| Let no file call off a plan by leaving it out. | The documents say that removing a row does so. It also leaves a backup that only has other figures. |
| Hold back a file with an earlier version's bytes until it is written twice. | An operator who removes the last row that it added leaves those bytes too, and its cancelled outage would then be bid. |
