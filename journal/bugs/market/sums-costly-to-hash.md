# A small message took seconds to reject, and so stopped the pool

**How it showed.** An agent sent each replica a report of 0.9 MB every 2 s. Each took 4 s to reject, so real nodes saved nothing, and nobody was named. A
replica could do the same to agents and witnesses.

**Found by.** The review of 582b9f50.

**Cause.** A priced pair has one or two parts, but the decoder took 2,048. The digest of boundary values hashes a pair once for each region that it names.

**Fix.** A pair with more than two parts does not decode.

**Test.** `TestAgentCannotStopThePoolWithSumsThatAreCostlyToHash` and `TestReplicaCannotHangAnotherPartyWithSumsThatAreCostlyToHash`. They compare processor
time with that for an ordinary message of the same size. The first once waited on the wall clock, which a crowded machine could have failed.

**Cost.** None.
