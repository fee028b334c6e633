# The client went on asking replicas that had been replaced

**How it showed.** After two sites had been replaced, their old machines were the client's majority, and it confirmed a stale dispatch. If they were gone, it could never confirm again.

**Found by.** The review of 582b9f50.

**Cause.** `New` fixed the list of URLs, though the client then verified the amendments that moved them.

**Fix.** Unless the caller gave URLs, each call takes them from the newest roster. `InForce` asks again if an answer has told of a move.

**Test.** `TestClientTakesNoWordFromReplicasThatThePoolHasReplaced`, and those in `client/replaced_sites_test.go`.

**Cost.** None.
