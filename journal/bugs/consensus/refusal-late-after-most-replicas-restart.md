# After most replicas restart with the agents away, nothing is refused by its deadline

**How it showed.** Four agents of five were down. Replicas 1 and 2 were killed and restarted at once, on whole disks. All three replicas were then up, so P23 promises a refusal by the deadline. None comes until the agents return.

**Found by.** A tester, on real processes. It is the cost of [a cure for lost data](old-disks-refuse-without-the-agents.md).

**Cause.** A replica refuses for time only once it is anchored, and one replica that never stopped cannot anchor two that did.

**Fix.** Still open, because no rule can keep both P23 and P7, which says that history never starts again or gets shorter, whatever the faults. Take two runs, in both of which interval 1 is saved and replica 3 then hears nobody for a while.

1. The agents are down. Replicas 1 and 2 stop, and later start on their whole disks.
2. The disks of replicas 1 and 2 are copied at the moment at which they stop in the first run. Those two and the agents save interval 2. The agents then stop, and the two replicas start on the copies, at the same time as in the first run.

From then on each replica has the same disk, memory, clock and messages in both runs, so it does the same in both. P23 demands a refusal of interval 2 in the first. In the second that gives a saved interval another outcome. A late refusal is the lesser harm: readers are told that the interval is unknown, and no dispatch could have been saved without the agents.

In the tester's run, replica 3 heard its peers until a moment before they restarted. That does not help, since a dispatch can be committed in less time than lies between two heartbeats. It would take something that a copy of a disk does not bring back, such as a counter in hardware.

**Test.** `TestReplicasThatRestartWhileTheAgentsAreAwayRefuseByTheDeadline` is expected to fail. `TestReplicasOnOldDisksRefuseNothingHoweverLongTheAgentsAreAway` plays the second run.

**Cost.** None.

**In format 3.** No design removes this, so it is now [a stated limit](../../../SECURITY.md#what-no-agreement-protocol-can-do), and [its tests pin it](../../reviews/changed-tests-commit.md).
