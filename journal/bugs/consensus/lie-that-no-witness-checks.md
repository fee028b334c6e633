# A false update that no witness has checked leaves no proof (open)

**How it showed.** A leader told everyone the same lie, and every replica was killed within 0.1 s. Nobody acted on the lie, but for 2 of 5 such lies nobody was named, and on a busy machine for most.

**Found by.** The outside rig's scenario `lie-then-crash`, on real processes.

**Cause.** The proof is the whole round with its reports, which only the witnesses are sent. They were killed before they had it, or before they had checked it. The agents show its header afterwards, but one header proves nothing.

**Cures that we weighed, and did not build.**

- A witness could store each round and its reports on arrival. That is a write of megabytes, which takes about as long as the check. It does not help if the witness is killed first.
- The agents could hand their slices back. But no agent has the list of pairs, or an absent region's slice, and the test of an update needs both. A test of two neighbours' slices alone would be a new proof, and would find only some lies.

A liar that wants to escape needs no crash: it can [withhold](../../decisions/naming-limits.md#withholding) the round from the witnesses.

**Test.** `TestALieToAllIsNamedThoughEveryReplicaCrashesBeforeItIsChecked`, which is expected to fail.
