# A file or folder that had gone cancelled its outages in silence

**How it showed.** A share went down, or a script removed `outages.csv` and failed to fetch the new one. The line was bid as in service, with no problem shown.

**Found by.** The review of 582b9f50.

**Cause.** A missing file or folder was read as an empty one.

**Fix.** The folder must be there, and a file that has been taken must stay. Otherwise the last good files hold, and the agent says why.

**Test.** `TestAFolderThatHasGoneCancelsNoOutage` and `TestAFileThatHasGoneCancelsNoOutage`.

**Cost.** To be rid of a file's rows, an operator must leave its header line.
