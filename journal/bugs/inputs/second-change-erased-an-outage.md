# A second scheduled change erased a confirmed outage

**How it showed.** A region had a new tie scheduled, and after it a bus from its neighbour. An outage of the tie got 204 and was bid. At the second change it was deleted, and a saved dispatch put 67 MW on the open tie.

**Found by.** A test of amendments and upgrades, on real processes.

**Cause.** The store noted its equipment only under the newest enrolment, so it never noted the first change. At the second it took the tie for one that had come back, and deleted its past inputs.

**Fix.** [Each input has a claim](../../decisions/claims.md), which follows the roster in force. No amendment deletes an input.

**Test.** `TestASecondChangeThatWasWaitingErasesNoOutage`, also from the stale note of an earlier program.

**Cost.** The vault has a table of what each number stands for, and one more small write for each amendment.
