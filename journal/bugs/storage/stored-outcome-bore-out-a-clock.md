# A real agent whose clock had stood still did not follow its correction

**How it showed.** By reading, and then in a test of the node's clock: an agent stayed five hours behind, though its system and the replicas agreed on the time. The simulator's agents did follow.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** An agent [follows the replicas](../consensus/clocks-that-stood-still.md) only until an outcome has come in the period that its clock shows. A real process reads its clock before its disk, so the outcome on the disk seemed to have just come.
After a power cut that stops the clock, that is the outcome of this very period. The simulator knows what the disk holds from the first reading.

**Fix.** The reckoning begins again once the party knows what its disk holds.

**Test.** `TestTheOutcomeOnAnAgentsDiskDoesNotBearOutItsClock`.

**Cost.** None beyond that of the first cure, which real agents now bear too.
