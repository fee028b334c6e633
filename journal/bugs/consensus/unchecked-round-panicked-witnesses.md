# An answer to a round that nobody had checked crashed the witnesses

**How it showed.** A hostile leader sent a round whose check never began, with too few fine angles. One agent signed an answer to it, and the leader's next
round named that answer. Each witness panicked in its check.

**Found by.** The review of 582b9f50.

**Cause.** A report is linked to any round that the replica holds, checked or not, and the solver looked only at the number of that round's angles.

**Fix.** Fine parts of the wrong length are left out, as for [a forged proof](../reading/proof-panicked-its-readers.md). The solver still reads the unchecked round's
pairs and angles. The review found no other harm in that.

**Test.** `TestAnswerToAnUncheckedRoundCrashesNoWitness`.

**Cost.** None.
