# The client's test of paged amendments ran out of time

**How it showed.** Under the race detector, with a sixth of a core, it failed 8 runs of 9.

**Found by.** The review of 582b9f50.

**Cause.** It takes 9 s there on idle cores, and had inherited a deadline of 20 s that is meant for tests with a silent replica.

**Fix.** It uses the test's own context, and asserts what it did before.

**Test.** `TestAClientThatIsYearsBehindGetsTheAmendmentsInPages` passed 9 runs of 9 under the same load.

**Cost.** Only a test changed.
