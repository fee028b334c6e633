# A unit that was lent came back on the inputs that it left with

**How it showed.** A unit tripped while a neighbour had it. It came back, and was dispatched on its old offer with no warning. That took a loan and a return that were scheduled together, or an old offer that was a row in a file.

**Found by.** A test of amendments and upgrades, on real processes.

**Cause.** The loan was never noted while the return waited, and only requests were set aside, not rows.

**Fix.** [Each input has a claim](../../decisions/claims.md), whether it is a request or a row. It lapses if its equipment returns from another owner. A row keeps its claim when its file is written again. An agent that was down for the whole loan finds it in the rosters.

**Test.** `TestAUnitThatWasLentDoesNotReturnOnItsOldInputs` and `TestALoanIsFoundThoughTheAgentWasDownForAllOfIt`.

**Cost.** The rosters do not say whether a scheduled loan was undone before it began. An agent that missed both amendments sits out until it has the loads and limits, but keeps the other inputs.
