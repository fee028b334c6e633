# A lie was once named a round late, on a crowded machine

**How it showed.** `TestALyingLeaderIsNamedInItsRoundAndReadmitted` failed once, under the race detector and ADMM, while other work shared its cores. The leader lied to all seven agents in round 2. It was named, and the interval was saved, but the drill first saw the proof on a link after round 3 had begun. That interval took 3 s, which is longer than usual.

**Cause.** Not traced, since the run's record was not kept. By reading, the liar's own machine begins a new round once the last has gone uncertified for about a second, and a witness stores a proof before it sends it. So two witnesses that stall for that long would give this result. We did not rule out a fault in the product.

**Fix.** Still open. Nothing was changed, in the test or the product. We could not make it happen again: not in 384 runs on crowded cores, in some 80 under the race detector, or in 51 during which we kept freezing replicas for 1.3 s.

**Test.** That test, which passes in almost every run and so cannot be marked as expected to fail.

**Cost.** None.
