# A product that changed in two allowed steps was doubted

**How it showed.** One amendment renamed a product, and a later one changed its minutes. An agent that missed an interval as it was upgraded then sat out until its operator gave the figures again.

**Found by.** A test of the files, on real processes. The [doubts](../../decisions/doubts.md) had brought it in.

**Cause.** The present market was compared with each earlier one, so the two steps looked like a replacement.

**Fix.** Each market is compared with the next that has the number, as `propose` does.

**Test.** `TestAProductThatHasChangedOnlyByAllowedStepsIsNotDoubted`.

**Cost.** None.
