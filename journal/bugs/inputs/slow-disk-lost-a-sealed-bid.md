# On a slow disk, a kill after the seal lost the saved bid

**How it showed.** An agent with syncs of 0.6 s took changes until just before the opening, and was killed after its seal. It came back on its own disk, but had `bid_lost` for good, and its export got 410.

**Found by.** A record of requests under faults, on real processes.

**Cause.** [A slow disk was kept for the rounds](../consensus/feeds-stopped-a-pool-with-slow-disks.md), so no change was written until the outcome, not even those in the bid.

**Fix.** Such an agent writes once, just after its opening report. Later changes still wait.

**Test.** `TestASlowDiskTakesTheInputsOfTheOpenBidButNoLaterOnes`.

**Cost.** One write to the vault in each interval on such a disk, which can delay the first round's answer.

## Still open

A test of this fix ran 13 agents on real processes, with intervals of 60 s and a load every 3 s. With syncs of 3.5 to 6.5 s, 4 of 11 runs had a region absent or an interval not saved, and 0 of 10 without the fix. None failed below 4.5 s.
By reading, the write is two syncs, so with its answer's own the agent is deaf for three. The fix stays, since a lost bid is the worse harm. To write only where three syncs fit in the patience has not been tried.
