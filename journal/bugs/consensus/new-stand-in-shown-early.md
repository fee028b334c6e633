# A stand-in that an amendment had replaced was shown early

**How it showed.** A region was absent from the dispatch in force, and then enrolled a new file. In the next interval one replica would show an auditor the new stand-in, with the key to that file, before a majority had left the region out.
The region might have been back in time.

**Found by.** Reading `absence.isShown`. The test then failed on `a71e1d42`.

**Cause.** A region counted as shown if the dispatch in force lacked it, whatever it would now be held at.

**Fix.** It counts as shown only if its audit needs no key to its enrolled file. A stand-in that is refitted without one follows from the last, and from the rosters, which every agent has.
Our first fix held back every refit. That would have cost each absent region the overlap after any member's enrolment, in a pool with a hard limit.

**Test.** `TestAStandInThatAnAmendmentHasReplacedIsNotShownEarly` in `replica`.
