# On a slow disk, a kill after the seal lost the saved bid

**How it showed.** An agent with syncs of 0.6 s took changes until just before the opening, and was killed after its seal. It came back on its own disk, but had `bid_lost` for good, and its export got 410.

**Found by.** A record of requests under faults, on real processes.

**Cause.** [A slow disk was kept for the rounds](../consensus/feeds-stopped-a-pool-with-slow-disks.md), so no change was written until the outcome, not even those in the bid.

**Fix.** Such an agent writes once, just after its opening report. Later changes still wait.

**Test.** `TestASlowDiskTakesTheInputsOfTheOpenBidButNoLaterOnes`.

**Cost.** One write to the vault in each interval on such a disk, which can delay the first round's answer.
