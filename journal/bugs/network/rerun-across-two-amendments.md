# True exports did not rerun if a region was absent across two amendments

**How it showed.** N-1 was turned off and on again during one absence. The rerun was $1,947/MWh from the saved price.

**Found by.** A test of reruns on a real pool. No release has the bug.

**Cause.** The pool refits a stand-in under each roster, and so took the enrolled emergency ratings. The rerun refitted it once, and kept the signed ones.

**Fix.** The rerun refits it under each roster that had a dispatch. The pool still forgets the signed emergency ratings when N-1 is turned off.

**Test.** `TestARerunRefitsAHeldRegionAtEachAmendmentAsThePoolDid`

**Cost.** Across two amendments or more, a rerun may read every outcome of the absence.
