# Members whose schedules differed got a dispatch that was right for neither

**How it showed.** One holder of a gateway had a network export 10 MW, and another −10 MW. Each put its share of its own figure on its gateways. The dispatch was saved and both were told, but its flows were those of no schedule.

**Found by.** A review of the known limits.

**Cause.** One quantity had several owners.

**Fix.** From format 4, every holder that is present is dispatched on [the median of their figures](../../decisions/rulings-on-the-outside.md), for each network and each link. Both are still told.
To refuse the interval would let any holder stop the pool. To leave out those that differ would hold them at an older schedule, which is the same mixture.

That left two mixtures. An absent holder's gateways stayed at their share of its last schedule: of 30 MW more, the pool saw 20. And a member with a link's end, and no gateway, kept its own figure for the link.

Now a stand-in keeps its shares, and whoever uses it first moves it to the ruling (`interior.Rescheduled`). It is stored and named as it was signed, so no rounding adds up, and no message is new.
What was cut of a schedule shrinks with it, or the held cut would become power that nobody makes: `TestAHeldCutOfAScheduleGoesWithThatSchedule`.
A link's end is in that link's ruling if every holder names it. It can shrink the link, as an end of a link in the pool can.

A test on real processes found that this first moved the link and kept the network's export, which counts the link too. So a tripped link's 100 MW appeared on an absent holder's ties.
A holder now states which links its exports follow, and `Rule` moves each such figure to the ruled links before the vote. A liar could have stated the result anyway.
See `TestAnExportThatNobodyGaveFollowsItsLinkWhileAHolderIsAbsent`.

| option for an absent holder | why not, or why |
| --- | --- |
| **Move the stand-in's injections with the ruling** | A held injection does not give way, so no figure may be one member's word: the schedule is never larger than two members gave. |
| The holders that are present take up its share | The pool would balance, but on wrong flows. And a liar could leave a stand-in that puts any load on their gateways. |
| All keep the absent holder's schedule | It drops inputs that were accepted, and one holder could freeze the schedule by staying away. |
| The leader bids the difference at those gateways, with a shortage and a surplus | A holder that is alone could still put any load there, sell to it at the shortage price, and have the absent one pay. |

**Still open.** If just one holder is present, and its figure is larger than any absent one's, all are dispatched on the smaller. The pool gets the same reports whether that figure is true or false, and it is the absent holder that would pay.
So it cannot both follow every true one, and keep one member from moving money. The dispatch is right for one grid, and the operator is told.

To see that, let both holders last give 50 MW, and the one that is present now give 900. In one world the schedule has risen, and in another it lies. The outside signs nothing, so every message is the same, and so is the ruling.
In the first world only 900 is right. In the second, 900 puts the absent holder's share of 850 MW that do not exist on its gateways. A held injection does not give way, so the liar picks the sign, trades against it, and the absent one settles that.
Today it can put no more than 50 MW there either way, with the other present or absent: `TestNoOneRegionCanPutALargerScheduleOnAnothersGateways`. So the cure needs a new input, such as a schedule that the outside signs, or a range that each holder signs ahead.

A stand-in that was signed or enrolled before format 4 has no shares, and is not moved. Nor is one whose shares add up to over 10 in size, or that could not then be held safely, since a liar could otherwise stop the pool with it.

**Test.** `TestAPoolWithAnAbsentHolderIsDispatchedAsTheWholeGridWouldBe`, `TestAScheduleThatChangesWhileAHolderIsAbsentIsDispatchedWhole`, `TestAnAbsentHoldersGatewaysFollowTheSchedule`,
`TestAMemberWithALinksEndAndNoGatewayIsDispatchedOnTheSameFigureAsTheHolders`, `TestMembersWhoseSchedulesDifferAreDispatchedOnOneOfThem`, `TestMembersThatGiveDifferentInterchangeAreTold` and `TestAHolderWorksOutItsRulingFromAllTheHoldersFigures`.
`TestAHolderThatIsAloneCanRaiseATrueSchedule` and `TestAHolderWithNoStandInOfFormat4FollowsTheSchedule` are expected to fail.

**Cost.** One more round while the figures differ. Each use of a moved stand-in takes one more solve of its network. A member at a link's end is sent every holder's border.
