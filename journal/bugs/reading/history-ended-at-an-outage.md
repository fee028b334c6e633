# The client's History ended at an outage

**How it showed.** With every replica down for a moment, it yielded an error and stopped.

**Found by.** A comparison of the client with the promises.

**Cause.** It asked once for each interval.

**Fix.** It asks again, until an answer is final or its context ends.

**Test.** `TestHistoryLastsThroughAnOutage`.

**Cost.** A caller that wants an error in an outage must set a deadline.
