# Replaced disks kept a healthy region out while one replica was down

**How it showed.** Replica 5 of five was down, and so was an agent. The disks of replicas 1 and 2 were replaced in turn. The agent started with a whole disk, and was absent until replica 5 returned.
With three replicas the same happened if one was stopped as soon as another's new disk was ready.

**Found by.** A tester, on real processes.

**Cause.** A new disk was [unsure of its notes](emptied-replica-hid-a-loss.md) until every peer had sent its own, since a note might have been at just one of them. So each replacement added one more replica that did not count, and nothing showed that.

**Fix.** Since [the agents keep notes too](snapshot-hides-a-loss.md), a confirmed note is either at all the replicas or at a quorum of the agents. An agent that does not hear every replica asks a quorum, so the replicas need only answer for the first kind.
For that, as many peers as make a majority are enough, since one of them is correct. A peer that is unsure itself does not count, or emptied disks could vouch for one another. With three replicas that is still both peers, and there
the cure is that [`/readyz` now waits](ready-before-its-notes.md).

We did not let an unsure answer count. An emptied disk and one liar would then hide a loss in a pool of three.

**Test.** `TestDisksThatWereReplacedWhileOneReplicaOfFiveIsDownKeepNoRegionOut` and `TestAReplicaOfFiveIsSureOnceThreeSurePeersHaveSentTheirNotes`.

**Cost.** None beyond that of the other cure. If one replica of three loses its disk while another is away, an agent that starts still waits for that other. Those are two faults at once, where one is assumed.
