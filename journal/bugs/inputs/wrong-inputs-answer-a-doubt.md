# An old input answers a doubt, and some true answers do not

**Found by.** A test of [the doubts about rebuilt branches](renumbered-branch-lost-its-outage.md), on real processes. All the branches here have no names.

## Mended

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Tie 8 was given as out, and then 9 as in service. One amendment removed 9, and the next made 8 into 9. 61 MW went on it, with no warning. | `doubts` let any later input that is not doubted settle a doubt, even one for the former 9. | A successor's old input is doubted too if it would hide a doubt. A doubt notes when it arose, and an input that had lapsed by then, or is for a branch that never came, is no answer. | `TestAnInputForAFormerBranchAnswersNoDoubt`, `TestAnInputForABranchThatNeverCameAnswersNoDoubt` |
| A row planned an outage of 8, which became 9. A row for 9 in the same interval did not end the warning, and the pool stopped. | An answer had to rank above the doubted input. A row has the same rank as another, and a lower one than a request. | Any input for a successor answers for its own interval. | `TestARowAnswersADoubtAboutAPlanForItsInterval` |
| A warning asked for a number that the region no longer had. Files with a row for it were rejected. | The warning named the first successor even if that had gone. | It names only branches that the region has. | `TestAWarningAsksForNoBranchThatHasGone` |

**Cost.** A warning may name the successor's old input as well. One answer settles both, if they state the same figures. A row for the plan's own interval is still no answer if its amendment is replaced by another, since it may have been meant for a second circuit. A request then is one.

## Still open

Each test is expected to fail. Only the first gives a wrong dispatch, and it has been seen only in its test. The others keep a region out, and can stop a small pool if both ends of a tie do the same.

| how it shows | cause | what was tried | test |
| --- | --- | --- | --- |
| 8 is out. A second circuit, 9, is scheduled and given as in service, and that is undone. 8 later becomes 9, and nobody is asked. | The input for 9 looks just like an answer whose amendment has been postponed. | To doubt every such input of a replaced amendment passes the test. It was left out, since by reading every answer would be asked for again when its rebuild is scheduled anew, and a pool would stop unless both ends of a tie gave it. | `TestARequestForASecondCircuitThatNeverCameAnswersNoDoubt` |
| A plan for 8 is answered for 9, and asked for again when 9 becomes 10. That is warned of. | `inherit` takes every doubted plan for unanswered. | To treat plans as past inputs passes the test, but drops an unanswered plan in silence: `TestADoubtedPlanPassesToTheNextSuccessorAndStaysWithTheOthers` fails. To ask `doubts` about each plan's interval would take quadratic time, and was not built. | `TestAPlanThatHasBeenAnsweredIsNotAskedForAgain` |
| 8 is to become 9, which is answered, and 10 is then to be added. An agent that misses both rosters sits out, unwarned. | `successionOf` takes all that came in any missed roster for a successor. | Nothing was built. A missed roster has numbers but no buses, so to take fewer successors could lose an outage in silence. | `TestAnAnswerHoldsThoughItsAgentMissesTwoRosters` |
| Of two like ties, 8 gives way to 10, and the warning asks for 9 too. With that answer, the region must discard all inputs if its agent misses that roster and the next, or if the change is undone. | A shift of twins is put on the present stage, after the missed one. Any input that counts on a shifted number is misread. | The shift was moved to the first missed stage, and the test still failed. Nothing shows in which roster it came, so that would also be a guess. | `TestAnAnswerForATwinNeedsNoDiscardAfterAMissedRoster` |

The last three came with [the one rule](renumbered-branch-lost-its-outage.md#one-rule-for-all-of-them) for rebuilt branches. To undo that would bring back four wrong dispatches.

## Found after those fixes

A second test on real processes found these. Each test in the last column is expected to fail. All but the last came with the fixes above. The first is mended in part, and what is left of it gives a wrong dispatch. The others are warned of, and stop a small pool if both ends of a tie sit out.

| how it shows | cause | what was tried | test |
| --- | --- | --- | --- |
| A second circuit, 9, comes, with rows that have 8 out and 9 in service. 9 is removed, and 8 becomes 9. An agent that is down across all three put 24 MW on the tie that is out, unwarned. One that stays up asks. | `wouldPassForAnAnswer` takes an early input for an answer if its roster came, though a later missed one lacks its branch. | Mended if the whole rebuild comes with the roster that the agent returns to: it then asks (`TestAnInputForACircuitThatCameAndWentUnseenAnswersNoDoubt`). Still open if it misses the rebuild's roster too. A search of all missed rosters was left out: they have no buses or ratings, so by reading it could ask where an agent that stayed up would not. | `TestAMissedCircuitsInputAnswersNoDoubtThoughTheRebuildIsMissedToo` |
| 8 gets only `rate_a`, and then 9 only `rate_c`. 9 is removed, and 8 becomes 9. `rate_a` for 9 does not end the warning, which does not say that it wants `rate_c`. | `wouldPassForAnAnswer` goes by topic, but `unsettled` by topic and figure. | Nothing was built. | `TestAFormerBranchsOtherRatingIsNotAskedFor` |
| A row plans an outage of 8, and one for 9 answers. The rebuild is undone and scheduled again. 9's row stays in doubt even when 8's has been removed. To write it again says nothing, so it takes a request. | `wouldPassForAnAnswer` gives 9's row a doubt of its own, which outlives the input that it was raised for. | Nothing was built. | `TestARowForAPostponedRebuildCountsOnceTheOldRowHasGone` |
| A row has a tie out, which gets another number, and a row answers. The doubt is open again when a tie between other buses gets the old number. | `retireAnswered` retires only requests, and `unsettled` asks whether the region has a number, not where. | Nothing was built. | `TestAnAnsweredRowIsNotAskedForWhenItsNumberGoesToAStranger` |
