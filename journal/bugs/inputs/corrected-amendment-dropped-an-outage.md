# An outage was passed over once its amendment was corrected or called off

**How it showed.** A new tie had an outage. Its far end was put right, and a dispatch had 100 MW on it, with no warning.

**Found by.** A test of amended inputs, on real processes.

**Cause.** The claim waited for ever for the ends that were first announced, and only lapsed claims were named.

**Fix.** Such an input is [doubted](../../decisions/doubts.md) if an unnamed branch differs in one end, since that may be another line. Any other whose number is in use is named in `warnings`. A row that names other equipment is a new row.

**Test.** `TestNoOutagePassesToAnUnnamedLineWithAnotherEndUntilTheOperatorSaysSo`, `TestAnOutageForALineThatWasCalledOffOpensNoOtherAndIsNamed`, `TestARowIsNewIfItNamesAnotherUnit`.

**Cost.** The operator must give the outage again, or the region sits out.
