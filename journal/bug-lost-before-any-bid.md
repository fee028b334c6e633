# Inputs that an old disk loses before any bid has used them are passed over

**How it showed.** An outage was confirmed, and the agent's disk then went back to a moment after its last bid and before that request. The next interval was bid with
the line in service.

**Cause.** Such a copy is byte for byte what a plain restart at that moment would have found, and the pool has seen nothing later. Only the desk knows of its request.

**Fix.** Still open, and the agent alone cannot mend it. [A desk is now told](bug-after-is-silent.md) with its next request that has `?after=`. To do more, the agent
would have to wait for every list after every restart, or have the replicas store a count of its requests before it confirms each. The first would hold a region whenever its
agent restarts, and the second would take no inputs while the replicas are out of reach. We have built neither.

We also weighed giving feeds a number that rises with each start or request. The old disk brings back the old number, so only the desk could compare the two, and the agent would have bid by then
unless it waited for every desk after every start. A desk can already compare what it sent with `GET /v1/regions/{region}/inputs`. The files' inode numbers would show some copies, but no snapshot of a whole disk.

**Test.** `TestAnOutageThatAnOldDiskLostBeforeAnyBidIsNotPassedOver`, which is expected to fail.

**Cost.** After restoring a copy, an operator must have its desks send their inputs again, as the runbook says.
