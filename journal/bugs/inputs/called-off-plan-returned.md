# A plan that was called off came back with an old disk

**How it showed.** A forecast of 50 MW more and an outage were planned for interval 7, and the agent's folder was copied. Both were then deleted, with 204. The agent went back to the copy, found the loss, and was given every list for interval 5, as it asked.
Dispatch 7 had the 50 MW and the line out, and was called fresh. The agent reported no problem.

**Found by.** A tester, on real processes.

**Cause.** A restatement was laid over what the old disk held, and removed none of it. Only the runbook said to read that, and a feed that brings its agent back by itself does not. An outage that had ended since the copy came back in the same way.

**Fix.** When a note shows that the disk lacks a change, each list that it held at the start is marked as a leftover, in the store. The region sits out any interval in which a leftover would change its data.
The mark goes when the list is put again or deleted, or the region has bid in its interval or later. `inputs.problem` warns of leftovers that are still to come.

A tester then restored a backup from before the upgrade, and the plan came back all the same. The steps that rewrite an old store had wiped what the marks go by. They keep that now, as `TestAPlanOfFormat1ThatWasCalledOffDoesNotComeBackWithABackup` shows.

Our first cure left out the files, so a plan in a restored `outages.csv` was still bid once the API had restated that list. Each file that has not changed since the start is now a leftover too.
Its mark goes when it changes, or the region has bid in the interval of its last row.

We did not drop them. A plan on the old disk may just as well still stand, and the region would then bid a line that is out as in service.

**Test.** `TestAPlanThatWasCalledOffDoesNotComeBackWithAnOldDisk`, `TestAnOutageThatHasEndedDoesNotComeBackWithAnOldDisk`, `TestAnOldPlanDoesNotOverruleARestatementOnceBothAreLongPast` and `TestWhatAnOldDiskHoldsToNoEffectKeepsNoRegionOut`.
The files have `TestAPlanThatWasCalledOffDoesNotComeBackWithAnOldFile`, `TestAnOldFileAndAnOldRequestDoNotVouchForEachOther` and `TestAnOldFileOfAnyListKeepsTheRegionOutUntilItIsWrittenAgain`.

**Cost.** After such a restore, `[]` no longer keeps what the disk holds: all that is in force must be named. A region whose feed does not send its plans again is absent once one comes into force, even if it still stands.
An operator that keeps some inputs in files and sends others by the API must change those files after such a restore, if only by an empty line, even if they lie on another disk.
Lists that `feeds` leaves out are not marked, since that setting says which lists may keep the region out.
