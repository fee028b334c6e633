# `pool amend` reported failure for an amendment that the pool had adopted

**How it showed.** An amendment gave most replicas new keys. All adopted it, and the clerk was told to run the command again.

**Found by.** The review of 582b9f50.

**Cause.** The client then asked for the newest amendments, and replicas whose keys had just changed were recovering.

**Fix.** That last request may fail. Reads fetch amendments by themselves.

**Test.** `TestAnAmendmentThatEveryReplicaHasAdoptedIsNotReportedAsFailed`.

**Cost.** None.
