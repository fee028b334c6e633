# A test's dead replica answered

**How it showed.** Once in 131 runs, a mirror found a majority among replicas that its test had closed.

**Found by.** The review of 582b9f50.

**Cause.** Another test had been given the closed port, and every test's pool has the same keys.

**Fix.** A stopped site keeps its port, and hangs up on callers. Three other tests of the mirror, and one of the console, do the same.

**Test.** `TestNoProofIsAnAnswerOnlyFromAMajority`.

**Cost.** Only a test changed.
