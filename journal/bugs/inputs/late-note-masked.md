# An old disk counted past a note that came late

**How it showed.** One replica alone had [the note](lost-before-any-bid.md) of a change, and was away as the agent started on an old copy. The feed sent two more requests. When that replica came back,
well before the change was due, no loss was found, and the region was dispatched with 325 MW of load in place of 345.

**Found by.** A tester, on real processes.

**Cause.** A count cannot tell two histories apart. Once the old disk had counted as far as the note, a restart made the note look like one of its own. Even with no restart, the
peers could replace that note with a later one before the agent had asked for it.

**Fix.** A change that only one replica has a note of [is no longer confirmed](../storage/confirmed-alone-and-lost.md). But the same could follow if the other replica of a majority lost its disk or lied, so there are two more rules.

- A note names the run that counted its revision, and the store of inputs says which run counted what, in the same write. A note that disagrees is a loss, however low its count.
- A replica keeps the note that a peer's has displaced, and shows it too, until the agent itself gives it a new one. The agent does that only after it has seen the replica's answer.

A liar gains nothing, since the agent signs the author. The store forgets its authors at a loss, so that one loss is not shown twice, and with each roster, so that a retired key is of no use.
It keeps those of 16 runs. So a replica that alone has the note, and stays away through an amendment or through 16 restarts with changes, can no longer show the loss. That takes a
second faulty replica of three, and the region has by then been bid without the change for all that time. For a confirmed change that no longer matters, since [a quorum of the agents](snapshot-hides-a-loss.md) now show the loss at the start.

**Test.** `TestALossIsFoundThoughTheOldDiskHasCountedPastIt`, `TestANoteThatAnotherRunCountedShowsALossThoughTheDiskIsAhead`, `TestPeersCannotMakeAReplicaForgetTheNoteThatItsAgentGaveIt`
and `TestTheStoreSaysWhichRunCountedARevisionOrSaysNothing`.

**Cost.** A note and a replica's answer each have one more field, in format 2. A replica stores up to two notes for each region, and each write of the inputs is up to 700 bytes longer.
