# Tests that went with the old stand-ins

[The new design](../decisions/held-regions.md) removed these. A second reader listed them.

| test | why, and where its hazard went |
| --- | --- |
| `TestAnAbsentRegionCannotLeaveAnOutageThatFloodsThePool` | The rule of 100,000 MW is gone. See `TestAStandInThatIsTakenHasNoOverloadThatIsTooLargeToList` and `TestWhatAnUnguardedRegionLeavesOverIsListed`. A flood is in `TestAnAbsurdRegionThatFloodsTheCentralSolveIsLeftUnguarded`. |
| `TestAnAbsentRegionCannotLeaveHundredsOfLinesToBeScreened`, `TestAStandInKeepsEveryOneOfThousandsOfPricedLines` | Every line is now screened: `TestEveryLineOfALargeHeldRegionSurvivesAnOutageElsewhere`. |
| `TestAWitnessInsistsThatARegionIsToldOfThePricedPairsThatItsOutagesLeaveAlone`, `TestAStandInMustNameExactlyThePairsThatItWasToldItsOutagesLeaveAlone`, `TestTheListOfPairsThatAreLeftAloneIsWrittenOnlyIfThereAreAny`, `TestAVastOutageInAStandInCountsOnlyWhereItHadAPrice`, `TestAStandInMustNameExactlyThePairsThatItsOutagesPriced` | A stand-in names no pairs for its absence. |
| `TestAWitnessLetsNoPairBeNamedInAPoolWithoutContingencies` | It became `TestAWitnessLetsNoContingencyBeCountedInAPoolWithoutAny`. |
| `TestAStandInThatGivesALineTwoRatingsStopsNoInterval` | A stand-in has one emergency rating for each line. |
| `TestReplicasThatAllLieCannotChooseAmongTwinsByHowFarLimitsGiveWay`, and the simulator's `MoreSlack` | Limits give way by the same watts whoever is absent. |
| `TestARoundHasRoomForAllThePairsOfAnAbsentRegion` | An absent region states no pairs. The screener thins those on its lines as it does any others. No test fills a round with them. |
| `TestAStandInsGuardsCannotHaveATermForEveryBus` | Terms are no longer sent: `TestAStandInIsNoLargerThanAuditorsAllowFor`. |

A third reader found that every test on the right exists, and compared four old bodies with their replacements. Those for a pool without contingencies and for a stand-in's size are as strict.
The two on kept lines tested a list that is gone. Their replacement judges every pair, but of 101 lines. Thousands are played only in the tests of floods, which end unguarded.

## What the referee calls feasible

Format 2 let limits give way by 250 W more while a region was held, since the last dispatch's watts could pin a line. So the referee, and the drawn days, demanded a dispatch wherever one existed within 250 W.
Format 3 takes the watts back and has no such step. `TestRiggedBidsBreakNoPromise` then failed at seed 931: under hard limits, with a region held, a tie would have been 69 W over.

That overload is real. The referee's own solver finds no dispatch within 70 W, and finds one within 5 W if the loads stay as they were. Two had moved, by 2 MW and 2.7 kW.
So both tests now demand of a pool with a held region what they demand of any other: a dispatch wherever one exists within 5 W. They no longer demand one between 5 and 250 W, which the pool no longer offers.
The old demand is not put back. At seed 931 it asks for a dispatch where the referee itself finds none within 70 W of the hard limits, and P22 and P27 let an infeasible interval be refused.

## With [magnified outages](../decisions/magnified-outages.md)

A second reader compared the old and new bodies. **Three of the five rows are not as strict, because the promise changed.**
The first two used to demand that the liar is left out, and so that the outage stays guarded against. They now accept that it is conceded, which [a liar can widen](../bugs/network/many-outages-conceded.md). They do judge all other pairs.
The fourth now demands what the old test forbade, and also near resonance, though its argument is for exact resonance. The third and fifth are as strict.
`TestARowThatWasSavedEarlierCannotHaveAnHonestRegionLeftOut` changed too, and is stricter.

| test | change |
| --- | --- |
| `TestANeighboursCapacitorCannotHaveAnHonestRegionLeftUnguarded`, `TestANeighboursCapacitorCannotHaveAnHonestRegionLeftOutAsAbsurd` | They demanded that the capacitor's owner is blamed, which an honest owner would be too. On the same data they now demand that nobody is left out or unguarded, and the optimum with all but that outage. |
| `TestARegionThatMagnifiesPricesBeyondPublishingIsTheOneLeftOut` | Its case "after an outage" became `TestAnOutageThatIsMagnifiedOnlyInsideItsRegionIsConcededToo`, with the same demands as those. |
| `TestARegionWhoseStandInIsAbsurdCanStillBeLeftOut` | Its liar no longer failed the solve. It now does so with no outage, and the demands are the same. |
| `TestATunedLineCannotHaveANeighbourLeftOutForSwitching` | No design could pass it at exact resonance. `TestARegionWhoseSwitchingLeavesNoPowerFlowIsHeldOnlyWhileThatLasts` holds the pool to the bound. |
| The simulator's referee | A scenario may name one outage that must be conceded. Only `TestAMagnifiedOutageThatCannotBePricedHasNobodyLeftOut` does. |

## With the limits that may be inputs

bea8ba90 changed three cases of `TestAHeldInterfaceHasItsNewFilesLimitsAndTheInputsThatOutlastThat`. A second reader compared them. **Two are less strict, and one demands the opposite.** The first file has [-500, 20] in each.

| case | it demanded | it demands | where the old demand is |
| --- | --- | --- | --- |
| new limits | that a file's [-600, 30] hold | that a file's [-400, 10] hold | Kept for the upper limit, in "a file lifts a limit" of `TestAHeldRegionTellsItsInputsFromItsFormerFilesFigures`. Nothing was left for the lower. |
| and with other new equipment | [-20, 500], for a sum that was reversed two files ago | [-20, 20] | It was not kept. The test now demands a figure that is too tight, and must change with the cure. |
| an input crosses it | the file's [10, 20] | the input's [-500, 5] | Rightly dropped: an agent that is present bids the input, and the old demand let power past it. |

The first two old demands are now word for word in `TestAHeldInterfaceHasTheWiderLimitsOfItsNewFile`, which is expected to fail.
The README's "a new file lifts no limit of an interface" is true of both. It leaves out that angle limits, another sum's limits and limits that cross do follow the file, which [the protocol](../../docs/absence.md#an-amendment-while-a-region-is-absent) says.
