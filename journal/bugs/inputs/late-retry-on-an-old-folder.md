# An old folder confirmed a late retry of inputs that were not used

**How it showed.** An agent's folder was copied. Its feed then raised a load by 20 MW, and the interval was saved with that. The agent went back to the copy, and found its loss.
A request with the earlier load, for that same interval, got 204. With the folder kept it gets 409.

**Found by.** A tester, on real processes, and a developer, by reading.

**Cause.** A request for an interval that has opened is taken for a late retry if it changes nothing of what the disk holds. But an old disk does not hold what was used.
Only a [contested interval](on-demand-bid-forgotten.md) of a pool that runs on demand was exempt from that comparison.

**Fix.** Whenever a dispatch shows a bid that the disk lacks, the agent notes that interval as it does a contested one. Every `PUT` and `DELETE` for it, or for an earlier interval, then gets 409.
The note outlasts the loss and later starts. If the region was made undispatched while the agent was down, no dispatch says when it last bid, so the note covers every interval that has an outcome.

**Test.** `TestALateRetryIsNotConfirmedFromAnOldDisksInputsThatWereReplaced` in `internal/node/operator`, whose five cases all failed before. On real processes the request now gets 409.

**Cost.** After a loss, a true late retry for those intervals gets 409 too. So does one for an interval that format 1's program bid. Later intervals are not affected, and no message or stored field is new.
