# An outage was passed over once its amendment was corrected or called off

**How it showed.** A new tie had an outage. Its far end was put right, and a dispatch had 100 MW on it, with no warning.

**Found by.** A test of amended inputs, on real processes.

**Cause.** The claim waited for ever for the ends that were first announced, and only lapsed claims were named.

**Fix.** Such an input holds for a branch that differs in one end: see [the claims](../../decisions/claims.md#what-is-the-same-thing). Any other whose number is in use is named in `warnings`. A row that names other equipment is a new row.

**Test.** `TestAnOutageHoldsThoughAnEndOfItsLineIsPutRightOrNotMoved`, `TestAnOutageForALineThatWasCalledOffOpensNoOtherAndIsNamed`, `TestARowIsNewIfItNamesAnotherUnit`.

**Cost.** If a line with no name is called off, its plans that are still to come pass to another with its number and one of its ends.
