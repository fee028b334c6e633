# `pool amend` gave up on the one replica that had adopted the amendment

**How it showed.** An amendment replaced replicas 2 and 3, which were dead. Replica 1 adopted it. Without `--url`, `pool amend` failed with "context canceled" and left the clerk's `pool.json` as it was.

**Found by.** A tester, on real processes, trying [an earlier fix](amendment-that-replaces-a-majority.md).

**Cause.** The client gives a question up three seconds after it can no longer get a majority. A replica waits ten seconds before it says that an amendment has not spread.

**Fix.** `Amend` waits for each answer that is still to come, for as long as one request may take.

**Test.** `TestAClerkWaitsForTheLastReplicaToSayThatItHasAdoptedAnAmendment`.

**Cost.** If most replicas fail or refuse and another is silent, the command takes the pool's deadline and 30 seconds to fail, and not three seconds.
