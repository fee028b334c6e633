# A held region's signed link from the outside took the figure in its file

**How it showed.** A member with no gateway had built such a link by editing its file, and was down when an amendment enrolled a line of its own. The pool then made 570 MW where 510 was right, or 670 with the link out of service.

**Found by.** A test of held regions on a real pool. It came with the fix of [retired links](held-end-of-an-outside-link.md).

**Cause.** The refit took a link for new if the earlier enrolled stand-in lacked it, even if the region had signed it.

**Fix.** A link in the signed trade keeps its figure, unless an earlier refit retired it. A stand-in of format 4 has a flag for that, since a retired link looks like one that is out of service.

**Test.** `TestAHeldRegionKeepsTheFigureThatItSignedForALinkThatItHadNotEnrolled`.
