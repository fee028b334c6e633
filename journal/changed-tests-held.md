# Tests that went with the old stand-ins

[The new design](held-regions.md) removed these. A second reader listed them.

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
