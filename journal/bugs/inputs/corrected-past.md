# A correction of the past lost an accepted load

**How it showed.** A region had been absent for some intervals, and its operator replaced an old interval's loads by a shorter list. A bus that the new list
left out fell back to the base case, and not to its earlier load.

**Found by.** The review of 582b9f50.

**Cause.** The earlier load had been dropped as overruled, by the very entry that was then replaced.

**Fix.** Such a request gets 409. The store notes how far it has dropped entries, so this holds even before an agent with an empty data folder has caught up.

**Test.** `TestACorrectionOfThePastDoesNotFallBackToTheBaseCase` and `TestACorrectionOfThePastBeforeTheAgentHasCaughtUp`.

**Cost.** The correction must be given for an interval to come.
