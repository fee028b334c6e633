# A read of a missed interval held up the API, and could raise a false alarm

**How it showed.** While the replicas did not answer, `detail` took 15 s behind three reads of intervals that the region had missed. And `?commitment=` with a held part's commitment gave `bid_lost`, though nothing was lost.

**Found by.** A test of the fix that makes an unwritten bid again, on real processes. That fix caused both.

**Cause.** Each such read asked a replica while it held one of the port's few workers. A commitment from the caller was taken to show that the interval had covered the region.

**Fix.** The read asks between two turns, and waits among such reads alone. Only the ledger shows that there was a bid.

**Test.** `TestAReadThatWaitsForTheReplicasHoldsNoneOfThePortsWorkers` and `TestACommitmentThatOpensNothingDoesNotShowThatABidWasLost`.

**Cost.** Every read of a past bid takes two turns.
