# Steady feeds stopped a pool with slow disks

**How it showed.** Thirteen agents had syncs of 3.5 s, and each operator changed a load every 3 s. The interval was refused. Without the feeds it was saved in 11 to 22 s.

**Found by.** A test of slow disks, on real processes.

**Cause.** An agent wrote to its vault just after each answer, in the time of a round trip. A slow sync does not fit in that, so every answer waited behind the vault's syncs. A replica's keeper held up its steps likewise.

**Fix.** A party whose syncs take over half a second keeps its disk for the rounds while an interval is open. The vault gets it once nothing has been written for four syncs, or 15 s.
A replica also serves the vault while the pool waits for some agent, which may have restarted.

An agent first went by the shorter of its last two writes, and fixed the pause at each answer. It then learnt of its slow disk too late, and the vault kept it busy to the deadline. It now goes by the longest write of this interval and the last.

These are the slower of two simulated intervals, with seven agents and those feeds:

| slow syncs at | 2.5 s | 4 s | 5 s |
| --- | --- | --- | --- |
| the agents | 19 s | 38 s | 41 s |
| the replicas, before their pause | 38 s | not saved in time | not saved in time |
| the replicas | 13 s | 20 s | 25 s |
| every party | 34 s | 54 s | not saved in time |

The real pool now saves its intervals in 19 and 16 s.

**Still open.** While the pool waits for an agent that has restarted, the keeper serves every region's feed as well as that agent's claim. Serving the claim alone has not been built.
We restarted an agent in twelve simulated pools, with syncs of 0.6 to 2 s at the replicas. Without the replicas' pause, five missed the deadline and seven left the region out. With it, two do each.
`TestReplicasWithSlowDisksOutlastAnAgentsRestartUnderSteadyFeeds` is expected to fail.

**Test.** `TestAgentsWithSlowDisksAndSteadyFeedsHaveTheirIntervalsSaved` and `TestReplicasWithSlowDisksSaveTheirIntervalsUnderSteadyFeeds`.

**Cost.** On such disks, a write that is made during an interval waits for its outcome. In the real pool 13 of 288 got 503.
