# A late retry passed for a restatement

**How it showed.** An agent started on a file with another region's generator, before the amendment. Its feed repeated the request for the interval that was last bid, and the agent no longer waited for the lists in it.
An agent with an old disk did the same, if that request came before the replicas' notes had shown the loss. It then bid without whatever had been lost of those lists.

**Found by.** A developer, by reading. A test then showed it, and the second case.

**Cause.** A late retry was kept from restating anything only while the inputs were known to be lost.

**Fix.** A request for an interval that has opened never counts as restating a list.

**Test.** `TestALateRetryRestatesNothing`. `TestAFeedOfChangesGoesOnFromItsLateRetry` shows that a plain restart costs such a feed nothing.

**Cost.** After a start, a late retry vouches for changes that build on its own interval, but no longer for those that build on a later one from before the start. Such a request gets 412.
