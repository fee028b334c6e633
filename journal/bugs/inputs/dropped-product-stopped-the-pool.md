# To drop the first of two reserve products stopped the pool

**How it showed.** Every region sat out, and every interval was refused.

**Found by.** A test of the operators' procedures, on real processes.

**Cause.** The second product moved to number 1. An input whose subject gets another number made its region sit out, which suits equipment, since its owner can keep the old numbers.

**Fix.** `propose` and `consent` decline such an amendment. Figures first followed their product, which [gave wrong answers](figures-followed-the-wrong-product.md).

**Test.** `TestNoAmendmentMayGiveAReserveNumberAnotherMeaning` and `TestARegionThatAnswersBeforeAMoveMissesNoInterval`.

**Cost.** If members consent with 55123b86, each upgraded region's figures are [doubted](../../decisions/doubts.md), and it sits out until it gives them again.
