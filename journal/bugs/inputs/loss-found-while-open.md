# An agent sealed an open interval though it had learned that its inputs were old

**How it showed.** The one replica that had [the note](lost-before-any-bid.md) of a lost change answered late, while the interval of that change was open. The agent told its operator
that it was sitting out, and still sealed 325 MW of load where it had accepted 345 MW.

**Found by.** A tester, on real processes.

**Cause.** A loss only kept the next interval from opening. The open one kept its data, as it must when inputs merely change.

**Fix.** The agent leaves the open interval as soon as it finds a loss, and its store does not hand out that interval's data again, even after a restart. To the pool that is an agent which has stopped.
Only a true loss can cause it, and each only once. A seal that has already left cannot be taken back.

**Test.** `TestAnAgentLeavesTheOpenIntervalWhenALateNoteShowsALoss` and `TestAnIntervalThatWasOpenAsALossWasFoundIsNotBidAgain`.

**Cost.** The region is absent from that interval, even if what it lost was for a later one.
