# A replica with an emptied disk hid an agent's loss

**How it showed.** An agent confirmed 20 MW more load while replica 3 was restarting. The agent then went back to a snapshot, and replica 1 lost its disk. Replica 2 was slow. Dispatches were saved with 325 MW of load in place of 345, and no warning.

**Found by.** A tester, on real processes.

**Cause.** The majority that stored [the note](lost-before-any-bid.md) and the majority that answered shared only replica 1. That had been refilled by replica 3 alone, and answered like any other.

**Fix.** A replica that starts on an empty or restored disk says that it is unsure of a region until every peer has sent it its notes ([or enough of them](unsure-replicas-kept-a-region-out.md)), or that region's agent has given it one. It stores that, so a restart does not make it sure.
An agent counts no such answer towards its majority, but needs no more once all the replicas have answered. A running agent offers its note at once, so the replica is soon sure of it even if a peer never returns.

A liar that says that it is unsure gains no more than by silence. One that keeps its notes from the emptied replica delays nobody while it answers the agents.
A replica on a snapshot cannot know that its disk is old, and that took [another cure](snapshot-hides-a-loss.md).

**Test.** `TestAnEmptiedReplicaDoesNotHideALossWhileTheOtherThatHadItsNoteIsAway`, `TestAReplicaWhoseDiskWasLostIsUnsureOfItsNotesUntilItHasThemBack` and `TestAReplicaThatHasYetToRefillItsDiskMakesNoMajority`.

**Cost.** One more field in a replica's answer, in format 2, and a key in its store while it refills. Suppose that one replica of three loses its disk while another is away, or is hostile. An agent that has not been running since then
bids nothing and confirms nothing until that other answers or is replaced, even if its own disk is whole. If that is so of too many agents, intervals are refused.
