# The test of a usurper failed now and then, though the usurper had lost the lead

**How it showed.** `TestNoReplicaStopsThePoolByUsurpingOrDeserting` said "replica-1 did not lose the lead in interval 2", once in a full run of the tests and in 1 of 128 runs on crowded cores. Every interval was saved.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** The test looked for an honest replica's objection in that interval. In the run that we kept, replica 2 had objected already as the pool started, since the newest status that it had from replica 1 still said that it was recovering. A replica objects only once in a turn. In interval 2 the usurper's own honest core gave up, which made a majority, and all three followed replica 2 with no further objection.

**Fix.** The test was wrong, and now demands what it says: after the fault has struck, and in that interval, an honest replica follows another leader. That is stricter, since one objection changes no leader. Its faults, workload and limits are the same.

**Test.** The same test.

**Cost.** None. The early objection remains: it leaves the first leader with one witness fewer until its turn ends.
