# The problem about waiting rows never cleared after a discard

**How it showed.** `inputs.problem` spoke of rows that waited for room, though there were none.

**Found by.** Reading the code. A test of the store then showed it.

**Cause.** It was cleared only if the folder offered a file for each list that the vault named, and a discard names all.

**Fix.** Each file has its own mark. The problem names the files, and says that a standby lacks those rows.

**Test.** `TestRowsThatWaitAreNamedOnlyWhileTheyDo`.

**Cost.** None. The rows stay out of the vault, which has no room for them.
