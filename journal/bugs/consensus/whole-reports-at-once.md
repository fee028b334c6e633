# Replicas that all restart can have a large region on a thin line left out

**How it showed.** In the simulator, a large region was on a line of 1 Mbit/s, another agent claimed a phantom load, and all the replicas restarted in the middle of the rounds. The large region was then left out
at 6 of 28 seeds, as one that "has not opened the interval".

**Found by.** A developer, who ran an old test at other seeds.

**Cause.** A large report is sent abridged, and a replica that has restarted lacks what it leaves out. So each asked for the whole report, which was 396 kB, and each was sent it at once. One copy takes 3.2 s,
but three that share the line all arrive after 9.5 s, and the patience was over by then.

**First fix.** While one replica's first whole copy is on the line the agent sends no other, and that replica passes it on. A later copy holds up nobody, so a liar can make the others wait for
only one copy in an interval, which it could already have had share the line with theirs. With three replicas the region stayed in at all of 36 seeds and moments.

With five it is still left out in 4 runs of 12, as it was before. There the other four replicas' abridged copies share the line with the whole one. We did not hold those back too: a leader could then ask for a whole report that it does not need,
and keep every witness waiting at the region's expense.

A tester then found, in the simulator, that the cure gives a liar something after all. It can take the first whole copy just as both honest replicas restart, and pass nothing on. With a phantom load as well, the region was left out at 4 seeds of 4,
where it had been at 2. We keep the cure, since the bug that it mends takes no hostile replica.

**Fix.** Two causes were left, and both had to go.

- The agent forgot a request that it had turned away. A replica asks only when the abridged report comes again, and that was after 9.5 s. Requests now wait in a queue, in which first copies go first.
- The agent was charged for time that the replicas' restart had cost. A replica that has restarted, has no report of an agent, and sees a peer waiting for it too, now stops that agent's clock for one copy to each replica.
  The time comes out of the 15 s that the region has for its lines. Alone, this left the region out under the liar, since no honest replica asked again in time.

**Test.** `TestReplicasThatAllRestartDoNotEachGetAWholeReportAtOnce`, `TestALargeRegionOnAThinLineStaysInWhenFiveReplicasAllRestart` (20 seeds) and `TestALargeRegionOnAThinLineStaysInThoughALiarTakesItsFirstWholeReport`.

**Cost.** A hostile large region can claim that time without need, in an interval in which the replicas have started.
