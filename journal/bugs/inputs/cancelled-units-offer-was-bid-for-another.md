# A cancelled unit's offer was bid for the next to get its number

**How it showed.** A wind farm was scheduled, offered and called off. A diesel of 20 MW got its number, and was dispatched at 300 MW for $5.

**Found by.** A test of the operator's tools, on real processes.

**Cause.** The store noted what numbers stood for only in the file in force.

**Fix.** [Each input has a claim](../../decisions/claims.md), which says what it was given for.

**Test.** `TestAnInputForAUnitThatWasCalledOffIsNotBidForAnother`.

**Cost.** None.
