# An emptied replica was ready before it had its notes back

**How it showed.** An agent confirmed that a unit had tripped, and then its disk died. Each replica's disk was replaced in turn, as soon as the one before answered 200 at `/readyz`. The agent came back from a copy, and the unit was dispatched at 286 MW.

**Found by.** A tester, on real processes.

**Cause.** A replica was ready once it had the pool's history, which took 0.3 s. Its peers send [their notes](emptied-replica-hid-a-loss.md) a second after a link comes up. So all three copies of the note were thrown away, by the runbook.

**Fix.** `/readyz` answers 503 while the replica is unsure of any region, and `/v1/status` shows `awaits_notes`. The notes are stored in the step that ends the wait. A replica that is being refilled says so when it sends its own notes,
and its peers then answer even if they have none, or a pool that has had no inputs would wait for ever. Voting and reads do not wait, so a liar that keeps its notes back holds up no interval that way.

**Test.** `TestDisksThatAreEachReplacedOnceTheLastIsReadyHideNoLoss`, `TestAReplicaAwaitsItsNotesUntilTheyAreOnItsDisk`, `TestAPeerThatIsBeingRefilledIsToldThatThereAreNoNotes` and `TestAReplicaThatAwaitsItsNotesIsNotReadyThoughItServesReads`.

**Cost.** One more field in a message, and a new disk is ready a second later. In a pool of three it is not ready while another replica is away or hostile, unless every agent has given it a note.
A load balancer that goes by `/readyz` then passes it over, though it can serve reads.
