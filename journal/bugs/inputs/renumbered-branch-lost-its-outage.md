# A branch that got another number and another rating lost its outage

**How it showed.** A row was put into a case before an unnamed tie that was out, and the tie's rating changed too. 160 MW went on it, with no warning.

**Found by.** A test of the files, on real processes.

**Cause.** The old number was no longer in use, so the branch counted as gone. A new number was noticed only if every figure was the same.

**Fix.** If an unnamed branch goes as another comes between the same buses, its inputs are [doubted](../../decisions/doubts.md). Its loss point lapses.

**Test.** `TestAnOutageIsDoubtedIfItsBranchGoesAsAnotherComesInItsPlace`.

**Cost.** A region that really replaces such a branch, and does not leave the old row in, must give the new one's inputs or sit out.
