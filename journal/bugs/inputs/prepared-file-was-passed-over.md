# A prepared file was taken for a restored one

**How it showed.** After a new program was installed, or a takeover, a derating was moved into place and not bid. A unit of 50 MW made 118.

**Found by.** A test of the fixes to takeovers and restored folders.

**Cause.** A folder with no list of earlier versions took every earlier date for one that it had forgotten. A file that was offered and rejected counted as an earlier version too.

**Fix.** Only a version that was taken is remembered, and only one that was dropped from the list is forgotten.

**Test.** `TestAPreparedFileIsTakenByAFolderThatHasForgottenNoVersion` and `TestAFileThatWasNeverTakenIsNoEarlierVersion`.

**Cost.** A backup that this folder never saw looks like a prepared file. A running agent takes it, and `inputs.problem` says that its date went back.
