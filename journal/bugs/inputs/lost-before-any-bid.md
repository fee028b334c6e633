# Inputs that an old disk lost before any bid had used them were passed over

**How it showed.** An outage was confirmed, and the agent's disk then went back to a moment after its last bid and before that request. The next interval was bid with
the line in service.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** Such a copy is byte for byte what a plain restart at that moment would have found, and the pool had seen nothing later. Only the desk knew of its request.

**Fix.** The pool now sees every change. Each raises the inputs' revision in the same write, the agent signs a note of that, and the answer waits until the replicas have stored it.
After a start the agent asks them for its note before it bids, and one that is later than its disk is a loss like any other. The protocol has the rules. These hazards shaped them:

- *A crash between the write and the note.* The note comes second, so the disk is then ahead, which is no loss.
- *An old disk that counts its way past what it lost.* Changes are taken but not counted until a majority have answered. An answer that comes later still is held against the revision at the start, and against [the run that counted it](late-note-masked.md).
- *A liar in both majorities.* Two majorities of three may share only the liar. So the note goes to every replica, and any one can show a loss. If one does not answer, [a quorum of the agents](snapshot-hides-a-loss.md) stand in for it.
- *A liar that keeps back notes of the lost inputs,* to show one after each start. The count leaps by 2²⁴ at a loss.
- *A stolen key.* Each roster starts a new count above the last. A thief of a retired key, with a replica's help, can have the region sit out once, and only until its agent has counted under the new key and then restarted.
  That stays so. The thief's note is just what the agent itself might have signed before it lost its disk, so to pass it over would hide a true loss. No promise is broken, since all that concern a region's place assume that its keys stay private.
- *Replicas that are replaced one by one while the agent is down.* They store the notes, and refill one another.
- *An agent that has a replica write without end.* Writes for notes alone get a tenth of its time while an interval is open, and half otherwise. It keeps at most two notes of about 90 bytes for each member.

A change is [not confirmed until a majority have its note](../storage/confirmed-alone-and-lost.md).

**Test.** `TestAnOutageThatAnOldDiskLostBeforeAnyBidIsNotPassedOver`, now on a whole pool. `TestOneReplicaCanShowALossThoughTheOthersHideIt`, `TestAReplicaCannotInventALoss`,
`TestAnOldDiskCannotCountItsWayPastWhatItLost` and the campaign `TestNoFaultOrLieMakesAWholeDiskLoseItsInputs`.

**Cost.** Two kinds of message, and a key for each region in a replica's store. A request that changes something takes a round trip and a replica's write more. A slow or lying replica can
make that 0.3 s. Replicas learn when a region's inputs change, though not how. A copy from before an amendment counts as old.
