# To replace a line by its like kept a region out

**How it showed.** An unnamed line was put out of service, and one with the same figures was added last, as the procedure says. The region sat out, and was told to keep its numbers.

**Found by.** A test of the fixes, on real processes.

**Cause.** The new row looked just as the old one had, so the old line seemed to have [got another number](link-took-anothers-inputs.md).

**Fix.** No number has moved in a place where each keeps its figures, in service or not.

**Test.** `TestATwinThatIsReplacedByItsLikeKeepsItsNumber`.

**Cost.** If the old row's figures are changed too, the files are the same as when a row is put in before it. The region is then warned, and sits out if it holds inputs for that number.
