# A deletion got 204 though the interval had the input

**How it showed.** An agent was killed after it had sealed a bid with a change that it had not yet written. The next run confirmed a deletion of that change, and the interval was then saved with it.
A deletion for an interval that was long past also got 204, and deleted nothing.

**Found by.** A record of requests under faults, on real processes.

**Cause.** `Delete` agreed at once whenever the run did not hold the list.

**Fix.** It first makes the checks of any other change: for an earlier run's bid, and for an interval that is no longer at hand.

**Test.** `TestADeletionIsNotConfirmedWhileAnEarlierRunsBidMayHaveTheInput` and `TestADeletionIsTooLateForAnIntervalWhoseInputsAreNoLongerAtHand`.

**Cost.** A repeat of a deletion gets 409 once its interval is over four intervals old, as that of any request does.
