# A file that was restored under a running agent cancelled a plan

**How it showed.** A unit that was to stop made 118 MW, in silence.

**Found by.** A test of takeovers and restored folders.

**Cause.** Any file that changed counted as written.

**Fix.** The folder remembers its last 64 versions, and passes those over. Any other file whose date went back is taken, with a problem shown.

**Test.** `TestAFileThatIsRestoredUnderARunningAgentIsNotTaken` and `TestAPreparedFileWithAnEarlierDateIsTakenButNotInSilence`.

**Cost.** Up to 4 kB written for each edit. A restore that drops the date is still an edit.
