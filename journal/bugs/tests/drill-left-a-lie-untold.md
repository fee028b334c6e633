# A drill's lie was never told if its leader was deposed first

**How it showed.** `TestALyingLeaderIsNamedInItsRoundAndReadmitted` failed once under the race detector: an interval with an equivocation was saved, and nobody was named.

**Found by.** CI, which kept the record.

**Cause.** No lie had reached anyone. The record has no false header in that interval, and in the other four the replica that was named is the one that had lied.

- The lie fell on a dispatch. The attacker held back the agents' copies, and needed the whole round to forge them. It asks its core for that when the witnesses' short copy goes by.
- The test's one process was the network of many pools, one to a core. It took up to 0.7 s over a frame, and the short copy waited 1 s longer than the first agent's.
  By then the leader had been deposed for idling, and no whole round came. The attacker counted its one lie as told.
- The test also took the second round to have the number 2, which holds only until a turn changes.

**Fix.** When a new turn's first header goes by and the lie is still untold, the new leader tells it. The record then has a second `started` line.
If another fault has hit a replica the lie stays untold, as before, since the pool may have no second replica to spare.
The package's tests give each pool four cores under the race detector, and otherwise two, if there are four or more. The test counts the rounds that reached the victim, and holds each accusation to the party and round of its lie.

**Test.** `TestALieThatADeposedLeaderLeftUntoldFallsToTheNext`. On real processes, dropping the attacker's request to the first leader gave just the failure above without the fix. With it the second leader lied, and was named in that round.

**Cost.** The package's tests take longer under the race detector.
