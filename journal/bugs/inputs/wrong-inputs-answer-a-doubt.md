# An old input answers a doubt, and some true answers do not

**Found by.** A test of [the doubts about rebuilt branches](renumbered-branch-lost-its-outage.md), on real processes. All the branches here have no names.

These are open, and no cure has been tried. Each test is expected to fail. Only the first gives a wrong dispatch. The others keep a region out, and can stop a small pool if both ends of a tie do the same.

| how it showed | cause | test |
| --- | --- | --- |
| Tie 8 was given as out, and then 9 as in service. One amendment removed 9, and the next made 8 into 9. 61 MW went on it, with no warning. | `doubts` lets any later input that is not doubted settle a doubt, even one for the former 9. | `TestAnInputForAFormerBranchAnswersNoDoubt` |
| A row planned an outage of 8, which became 9. A row for 9 in the same interval did not end the warning. A request did. | An answer must rank above the doubted input. A row has the same rank as another, and a lower one than a request. | `TestARowAnswersADoubtAboutAPlanForItsInterval` |
| Such a plan was answered for 9, and asked for again when 9 became 10. | `inherit` takes every doubted plan for unanswered. | `TestAPlanThatHasBeenAnsweredIsNotAskedForAgain` |
| 8 was to become 9, which was answered, and 10 was then to be added. An agent that missed both rosters sat out, unwarned. | `successionOf` takes all that came in any missed roster for a successor. | `TestAnAnswerHoldsThoughItsAgentMissesTwoRosters` |
| Of two like ties, 8 gave way to 10, and the warning asked for 9 too. With that answer, the region had to discard all inputs if its agent missed that roster and the next, or if the change was undone. | A shift of twins is put on the present stage, after the missed one. Any input that counts on a shifted number is misread. | `TestAnAnswerForATwinNeedsNoDiscardAfterAMissedRoster` |
| A warning asked for a number that the region no longer had. Files with a row for it were rejected. Figures for the other numbers are enough. | `doubt.String` names the first successor even if that has gone. | `TestAWarningAsksForNoBranchThatHasGone` |

The third, fourth and fifth came with [the one rule](renumbered-branch-lost-its-outage.md#one-rule-for-all-of-them) for rebuilt branches. To undo that would bring back four wrong dispatches.
