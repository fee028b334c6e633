# A proof of 5 MB took 5 GB to check, at every start

**How it showed.** With one replica's key, a review invented stand-ins that listed interfaces which the pool did not have. The proof was valid, so it was stored
and checked again at each start. Once that was stopped, a proof of 3.5 MB with 131,072 invented pairs still allocated 754 MB.

**Found by.** The review of 582b9f50.

**Cause.** The market copied every term of every line into the row of each sum that named the line. A few bytes can name a line that has a term for each
boundary bus. And nothing held a stand-in's interfaces to the pool's map.

**Fix.** A sum's row keeps no terms. Its flow was already worked out from its lines' rows, and `TermsOf` puts the terms together for the few rows that a solve
works on. A stand-in's interfaces must be its region's part of the map.

**Test.** `TestProofWithSwollenStandInsTakesLittleMemory` and `TestProofWithInventedPairsTakesMemoryInProportionToItsSize`. Both count bytes, and no time.

**Cost.** No result changes. The proof with the most pairs that a round may have now allocates 131 MB in all, which no longer depends on the size of a boundary.
