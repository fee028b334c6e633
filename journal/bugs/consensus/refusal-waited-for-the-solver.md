# A refusal waited for the witnesses' solvers

**How it showed.** With jobs of 9 s, a refusal that was due was countersigned only when the witnesses' last job ended. A longer job would put it after the deadline.

**Found by.** A trace of [the deserter's test](long-jobs-and-a-deserter.md).

**Cause.** A witness began no check while its solver was busy, though a refusal for time needs no solver. Nor does an outcome that is locked already.

**Fix.** Only checks that need the solver wait for it.

**Test.** `TestARefusalThatIsDueDoesNotWaitForTheSolver`.

**Cost.** None.
