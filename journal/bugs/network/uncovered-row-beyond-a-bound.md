# Taking a request back uncovered a row that was beyond a bound

**How it showed.** With `max_jump_mw` at 5, a request gave a bus 51 MW for the next interval, and `loads.csv` then gave it 95 MW for the same one. The file was taken. The request was deleted, and the 95 MW were in force.

**Found by.** A tester, by reading the code. A test then showed it.

**Cause.** Files are checked with the requests on top, so a row that is overruled is never checked. Nor was a deletion, or a list that was replaced by an empty one.

**Fix.** Either is turned away with 422 if the files have rows of that list for that interval, and the result is beyond a bound. Any other deletion only lets earlier figures go on, and is not checked.

**Test.** `TestTakingARequestBackUncoversNoRowThatIsBeyondABound`.

**Cost.** The file must be mended before such a request can be taken back.
