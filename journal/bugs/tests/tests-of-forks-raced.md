# The client's tests of forks ordered the replicas by a sleep

**How it showed.** They missed the fork in 4 of 1,600 runs.

**Found by.** The review of 582b9f50.

**Cause.** One replica's answer had to arrive first, and had a start of 30 ms. A client rightly returns once a majority has answered.

**Fix.** The same real answers are played in the same order on a fake clock.

**Test.** `TestHistoryNoticesABrokenChain` and `TestTwoRefusalsOfOneIntervalAreAFork` passed 1,600 runs. Both still fail if digests are not compared.

**Cost.** Only a test changed.
