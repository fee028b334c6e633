# Moving a tie's end had both of its regions sit out for their loss points

**How it showed.** Two regions of four had given `flows` for an unnamed tie. An amendment moved one of its ends to another bus. Both were warned, sat out, and so cost the quorum.

**Found by.** A test of amendments gave the lead, and a real pool confirmed it.

**Cause.** An unnamed branch with another end counts as another branch, and a region sits out if it holds any input for the one that had its number. In a pool with losses, nearly every branch has such an input.

**Fix.** A loss point lapses, with a warning, if its branch is nowhere in the new file. If the branch has only got another number, the region still sits out.

**What is left.** An outage or a rating for such a branch is [doubted](../../decisions/doubts.md), so its region sits out unless that is given again. Keeping it could open the wrong line, and dropping it could overload the right one. A branch that has a name keeps its inputs.

**Test.** `TestALossPointForABranchThatHasMovedKeepsNoRegionOut`

**Cost.** The moved branch has the point in the region's file, as a new one does, until it is given another.
