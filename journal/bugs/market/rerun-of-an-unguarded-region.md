# A rerun may differ if a held region was unguarded

**How it showed.** It has not been seen in a run.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** Whether a stand-in is absurd depends on the angles that it signed, and [no export has those](../../decisions/statements.md).

**Fix.** [Format 4 leaves no region unguarded](../../decisions/no-limit-let-go.md), so no solve asks whether one is absurd.

**Test.** `TestEveryPairOfAnAbsurdRegionIsPriced`. We built no rerun that differed.

**Cost.** That of the decision.
