# A branch that got another number and another rating lost its outage

**How it showed.** A row was put into a case before an unnamed tie that was out, and the tie's rating changed too. 160 MW went on it, with no warning.

**Found by.** A test of the files, on real processes.

**Cause.** The old number was no longer in use, so the branch counted as gone. A new number was noticed only if every figure was the same.

**Fix.** If an unnamed branch goes as another comes between the same buses, its inputs are [doubted](../../decisions/doubts.md). Its loss point lapses.

At first that held for an outage that had long ended too, so a rebuilt tie kept both its regions out and cost a pool of four its quorum. A test of the fix found that on real processes.
Now past inputs go with their branch if they leave the new one as its file has it. So do plans, if none of them would change it.

**Test.** `TestAnOutageIsDoubtedIfItsBranchGoesAsAnotherComesInItsPlace`, `TestInputsThatHaveEndedAreNotDoubtedWhenTheirBranchIsRebuilt` and the two after it.

**Cost.** A region that really replaces such a branch, and does not leave the old row in, must give the new one's inputs or sit out, if the old one's last status or rating is not the new one's.

**What is left.** Both ends of a tie do so, and if neither answers its warning, a pool of four has the interval refused. `TestARebuiltTieCostsNoPoolItsQuorum` is expected to fail.
It passes if the new tie has the rating that was last given.

## Two more ways

A test of the fixes found both on real processes.

**An undone rebuild loses an outage.** Tie 8 was out, by confirmed requests. An amendment put tie 9 in its place, and the operators gave 9's status. The next put 8 back, and 150 MW went on it, with no warning.
`dropSpent` dropped a doubted request once its doubt was answered. The fix above caused this: before it, the outage counted again. To undo that fix would have a renumbered tie lose its outage again.
Now such a request goes with its branch instead, and is doubted again if that comes back in the other's place.
The test is `TestAnOutageIsNotLostInSilenceWhenARebuildIsUndone`.

**The warning named one of several parallel branches.** Unnamed ties 8 and 9 became 10 and 11, with new ratings, while 9 was out. The warning asked for 10's status, and that settled the doubt. 82 MW went where 41 could.
A doubt had room for one other branch, and took the first successor. Now it names them all, and the region sits out until each has its figures.
The test is `TestADoubtNamesEveryParallelLineThatAnOutageMayBeFor`.

## One rule for all of them

A test of those fixes found four more on real processes. Each came from raising the doubt in `claim.after`, for one input and one roster at a time.

| how it showed | cause | test |
| --- | --- | --- |
| Tie 8 was out, became 9, was repaired, and became 8 again. The ended outage counted again. An ended rating put 150 MW on a tie of 60. | The fix above let the old request count again, unasked. | `TestAnOutageThatEndedUnderAnotherNumberDoesNotComeBack`, `TestARatingThatWasNeverInDoubtDoesNotComeBackOnceAnotherHasFollowedIt` |
| An agent was down across a rebuild and a later amendment. It bid without the outage, and gave no warning. | A missed roster has numbers but no buses, so it showed no successor. | `TestAnOutageIsDoubtedThoughTheAgentMissedTheRosterThatRenumberedItsBranch` |
| Parallel ties 8 and 9 became 9 and 10, with 8 out. The warning asked only for 10, and 82 MW went where 51 could. | Only a number that was new at those buses was a successor. | `TestADoubtNamesATwinWhoseNumberMayHavePassedToTheLineThatIsOut` |
| Tie 8 became 9, nobody answered, and 9 became 10. The doubt vanished, and 150 MW went on the tie. | A doubt stayed with its first successors. | `TestADoubtPassesToTheNextSuccessorUnlessItHasBeenAnswered` and the two after it |

**Fix.** `claim.after` no longer knows of successors. `doubtSuccessions` compares the last noted file with the present one. Where an unnamed branch has given way to another, it doubts every older input in that place that would change a successor:
those of the one that goes, those of one that comes back, and those that are still unanswered. A twin whose figures do not show that it kept its number is a successor too.

**Cost.** To undo a rebuild that has come into force needs an answer too, if the old branch's last input differs from its file. Nothing else is right for both histories: "8 is out, 9 is in service" may be two lines, or one that was repaired.
`TestTheWayBackFromARebuildKeepsNoRegionOutForNothing` has the cases that ask nothing.
If neither end of a tie answers, that can cost a pool its quorum, as a rebuild can.

## Gaps in that rule

A reading of that fix found the first two. Each then showed on real processes, as 150 MW on a tie that was out, with no warning. A test of the fixes saw the third.

**A rebuild that came and went while the agent was down.** An outage was given ahead for tie 9. The agent missed both 8 becoming 9 and the way back, and set the outage aside unasked.
Its last file and its present one were the same, so nothing had come in 9's place. Now a branch that a missed roster lacks counts as one that has come.
The test is `TestAnOutageIsDoubtedThoughTheAgentMissedTheWholeLifeOfItsBranch`.

That fix leaves two cases, which `TestAnAgentThatMissedARebuildAndItsUndoingAsksWhatAnyOtherWould` shows. It is expected to fail.

- If the way back holds at once, the rosters do not say whether 9 was ever in force. Its inputs go on waiting for it.
- If 8 was out, and an input that was given ahead has 9 in service, 8's outage counts again unasked. A missed roster has no buses, so nothing shows that another had taken 8's place.

**A successor that left for a while.** Tie 8 was out and became 9, and nobody answered. One amendment removed 9, and a later one put it back. Four intervals on, `retireAnswered` had taken the doubt for answered, since it kept no region out. A row in a file was asked for again.
Now a request keeps its doubt too, until its first and its last successor have their figures. The test is `TestAnUnansweredDoubtComesBackWithItsSuccessor`.
The cost is that the region is asked whenever 8 or 9 is used again, however late, and wherever that branch is.

A claim has only the lowest and the highest number of its successors, so one between them is still forgotten once it has gone. A cure needs the whole list in the vault, and has not been tried.
`TestAnUnansweredDoubtComesBackWithTheSecondOfThreeSuccessors` is expected to fail.

If a tie 10 is added instead, nobody is asked. It takes no branch's place, and would not get 8's outage either if 8 had simply been removed.

**The tie carries flow while its region sits out.** If only that region had said that 8 was out, 9 is dispatched as closed until the operator answers: 150 MW on real processes.
The region is held on its enrolled figures for any new number, as is [one that is down](../network/held-branch-lost-its-inputs.md#still-open). The other end can open the tie with an outage of its own.
No cure has been tried. To hold 9 open would be the opposite guess, and wrong for a new tie that replaces a dead one.
`TestATieThatIsOutStaysOpenUnderAnotherNumberWhileItsRegionIsHeld` is expected to fail.
