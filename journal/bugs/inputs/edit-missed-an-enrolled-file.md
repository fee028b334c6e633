# An edit was not made in a file that was enrolled before the last

**How it showed.** Two files awaited their amendments, and a unit was derated to 40 MW in `region.json`. Under the first file it got 122 MW, with no warning.
So it did under a file whose amendment was undone before the edit, and made again after it.

**Found by.** A test of the files, on real processes.

**Cause.** An edit was carried only to the files of rosters to come, and to that of the last enrolment.

**Fix.** It goes to the newest file for each equipment in `regions/` too, unless that equipment is known to have been in force.

**Test.** `TestAnEditIsMadeInAFileThatAwaitsItsAmendmentThoughAnotherWasEnrolledSince`.

**Cost.** A file that was given up gets each edit too, and a warning may name its figures. Remove it from `regions/`.
By reading, a file that goes back to former equipment still misses an edit, if it has no amendment yet and another was enrolled after it.
