# Witnesses rejected a true proof of infeasibility that weighed many pairs of one line

**How it showed.** Under hard emergency ratings, a witness rejected the leader's proof. By reading, the refusal then came late and without its cause.

**Found by.** The review of 582b9f50.

**Cause.** The witness's copy of a region kept only eight pairs of a line.

**Fix.** It keeps all that the proof names, as it does those that have a price.

**Test.** `TestAWitnessAcceptsAProofThatWeighsManyPairsOfOneLine` in `internal/power/coordinator`.

**Cost.** None was measured.
