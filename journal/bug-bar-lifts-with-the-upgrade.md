# A liar of format 1 can make its bar lift with the upgrade

**How it showed.** A leader put a priced pair of three parts in a false update. The program of 582b9f50 convicts it. This one cannot decode the proof, passes it over, and so bars nobody.

**Cause.** A bar lasts only while its proof verifies, and the [new bounds](format-2.md) on what a message may hold apply to old proofs too. A liar that knows them can step over one on purpose.
It is then a member again, and its next lie is caught as any other is.

**Fix.** Still open. No cure was tried. To lift the bounds for format 1 would let any key of that time hold or crash every reader. A bar without a proof could not be passed on to agents, or to a replica with an empty disk.
The runbook has each site audit its ledger with both programs before the switch, which shows the proofs that would be lost.

**Test.** `TestALiarOfFormat1CannotMakeItsBarLiftWithTheUpgrade`, which is expected to fail.

**Cost.** None.
