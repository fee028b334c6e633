# An honest leader's old rounds convicted it, once the rules had changed

**How it showed.** We offered the new program 49,077 rounds and reports that the last program of format 1 had signed, each as a proof. It took 963 honest rounds for miscomputations.
Any replica that had kept such a round could have had its leader barred, or shown a client a proof against it.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** The check of a proof puts the update into the market's equations again. Cures had changed which limit holds when an interface's limits cross, and the price
from which no round of bids is the last. The check applied the new rules whatever the roster's format.

**Fix.** The inputs of a proof say whether they are of format 1, and [a few rules](../../decisions/format-2.md#what-is-still-judged-by-format-1s-rules) then keep their old form.

**Test.** `TestAProofOfFormat1GetsTheVerdictThatItsOwnProgramGave`, in `internal/protocol/signed`. Without the fix, 28 of its honest rounds convict.

**Cost.** About 130 lines that only old proofs use.
