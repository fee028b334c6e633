# A held region lost its inputs for a branch that an amendment changed

*Ended in format 5: see [the held region](../../decisions/held-as-bid.md). The rest is as it stood before that.*

**How it showed.** A region had signed an outage or a derating, and was down when its new file came into force. It was then held on the file's figures, and no dispatch listed an overload.

| the new file | result |
| --- | --- |
| turned an open tie round, or had its far end at a new bus | 124 to 126 MW were settled on it |
| turned a tie of 20 MW round, or cut a bus into a line of 20 MW | 48 and 32 MW |
| changed the reactance of a line of 20 MW that had an angle limit | 32 MW |

**Found by.** A test of amendments on real pools. No release has those cases.

**Cause.** A refit took the whole enrolled branch if its ends differed. It also replaced a signed rating if the angle limit differed, which follows the reactance.
By reading, it put a line back to its enrolled ends and ratings even if the region had signed newer ones.

**Fix.** Only the region has its branches' names, so its enrolled stand-in says whether a number with other ends is the same branch or another. The same one keeps what was signed, and another takes every figure from the file.
If neither is known, as for an unnamed branch that keeps one end, it has the lower ratings, and is closed only if both have it so.
The stand-in also has the last file's value of each limit that changes. A signed limit that differs from that is an input, and is never raised.

**Tests.** `TestAHeldBranchWithOtherEndsKeepsItsInputsIfItIsTheSameBranch`, `TestANewFileRaisesNoRatingThatAHeldRegionGaveByAnInput`, `TestAHeldLineKeepsEndsThatItSignedAfterItsEnrolment`.

**Cost.** 24 bytes for each branch whose limits change. If an input is above the file's changed rating, the region is held on the file's, though its agent would bid the input.

## Three more, from a second test on real pools

| how it showed | cause | fix |
| --- | --- | --- |
| A line that was out became a tie, and carried 99 MW. A tie that inputs had closed became a line, and was held open. | Stand-ins keep open lines apart or leave them out, and the refit did not look for them. | A former line that the signed stand-in lacks stays open. A former tie is also sought among the enrolled open lines. |
| A line that an input had closed or uprated lost that, when one file turned it round and a second followed. | Only the newest file's changes are marked. | Its ends show that it is only turned. That counts if there is an earlier stand-in, to tell its inputs by. |
| Intervals were refused when a file gave a reactance of 1e12 to an open line that an input had closed. | Only an open line may have that, and the refit put it on a closed one. | The line is held open. |

**Tests.** `TestAHeldLineThatBecomesATieKeepsItsStatusAndSoDoesATieThatBecomesALine`, and more cases in the first test above.

## Still open

A branch that gets another number counts as new, and has the file's figures. An agent that is present has a row under its name follow it, and sits out over any other input.
The stand-in would have to map old numbers to new ones, across any number of files. That has not been tried. `TestAHeldLineKeepsItsRatingUnderAnotherNumber` shows it.
