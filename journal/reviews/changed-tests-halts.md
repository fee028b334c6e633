# Tests that changed while halts were cured

| test | change | why |
| --- | --- | --- |
| `TestAPoolGoesOnWhileTheHolderOfAGatewayIsUndispatched` | It is no longer expected to fail, and its grid is cut by `PutOutside`. | Its old grid had equivalent ties and no gateways, which no command makes. `TestThePoolServesNoGatewaysLoadWithoutTheOtherGateways` keeps that grid, as a pool whose enrolments are from format 2. |
| The referee's `checkHeld` | An undispatched holder's part may have its gateways, and is judged with them. | That is the cure. |
| The five tests of the slow restart, the late refusal, the deserter and the colluders | They are no longer expected to fail. | See their entries. |
| `TestRefusalIsCommittedByTheDeadlineThoughTwoLeadersInARowHoldItUp` | It works out when the refusal is due for five replicas. | That is now 2.2 s sooner, and the liars would never have struck. |
| `TestRefusalNamesTheRegionThatThePoolCannotDoWithout` | It does the same. | Its fault must still strike as the refusal falls due. |
| `TestTimeoutsDoubleWithEachTurnAndStartShortAgainForTheRefusal` | The second leader has no longer to refuse than the first. | That is the cure. |
| `TestAPoolWithQuickJobsHurriesNoSoonerThanAThirdOfItsDeadline` | **Looser,** and renamed: a pool may hurry as much sooner as its sum needs. | The time to rejoin comes from the rounds. |
| `TestAnAgentThatHasJustStartedHasItsTimeAfreshOnceAndNotInTheHurry` | The agent must be out after 7.35 s, where it was 6. Its time afresh would be 8. | Its small pool had no time to rejoin. |
| The test of `tieline pool`'s warning | The shortest deadline is 48 s. | It was 55. |

**Checked by someone else,** from the diffs. The fault tests are as strict, and the two whose timing moved still strike as the refusal falls due. Two unit tests are looser, each by just what its cure takes, and neither holds a promise.
The trade is that regions disclose their data 0.55 s sooner at 60 s (2.75 s with five replicas), and that an agent which says it has restarted has 2.1 s more even where the sum has no room.
Five replicas also lose a dispatch that comes between 52.3 and 54.5 s: we saw one that aab13d31 saved in 52.54 s refused.

The reviewer then changed this, and [another has checked it](review-late-changes.md):

| test | change | why |
| --- | --- | --- |
| `TestAnAgentIsLeftOutForItsRecordOnlyAsALastResort` | In two cases two other agents now hold the interval up. Two cases are new. | [Two strikes alone](../bugs/consensus/strikes-of-an-honest-region.md) no longer leave a region out. |
| `TestALeaderCannotGoOnIgnoringARegionsReports` | It watches the third leader for 12 s, where it was 6 s. | It stopped before an objection to the third leader fell due, so it passed without the bound on objections. The first two still have 6 s. |

[A second reader has checked these](attack-market-cures.md#the-changed-tests):

| test | change | why |
| --- | --- | --- |
| `TestAnAgentIsLeftOutForItsRecordOnlyAsALastResort` | The case "two strikes" now demands that the region stays in. Four cases are new, of which three leave it out. | Two others [suffice only after an overrun](../bugs/consensus/strikes-of-an-honest-region.md). |
| `TestAnAgentAndAFaultCannotHaveARegionLeftOutForItsStrikes` | It is no longer expected to fail. `TestThreeAgentsCannotHaveARegionLeftOutForItsStrikes` is. | The same. |

## Long briefs and restarts with other data

[A second reader has checked these](review-briefs-and-disclosed-bids.md#the-changed-tests).

| test | change | why |
| --- | --- | --- |
| `TestRegionThatSwitchesSwellsABriefAndDeclinesCostsItsReaderNothing` | It is no longer expected to fail, and also plays five replicas. `TestABriefOfAMegabyteCostsItsReaderNothing` is expected to. | [That part is cured](../bugs/network/swollen-brief-leaves-its-reader-out.md), and the new test has what is not. |
| `TestARegionOfALargePoolIsCoveredThoughItRestartsWithOtherData` | Removed. It demanded that a replica take other data, which the test beside it forbids. `TestARunBidsWhatTheLastDisclosedThoughTheVaultNeverHadThat` demands that an honest agent bring the same. | [The cure is at the agent](../bugs/inputs/edit-changed-an-open-bid.md). |
| `TestAnAgentWritesItsBidDownOnceItHasDisclosedItsData` | It also demands the bid on the agent's own disk. | The same. |
