# The tests that went with the claims

These 147 tests were deleted, by their files under `internal/`. "The year of weekly models" is `TestEveryBidInAYearOfWeeklyModelsIsThatOfTheTrueGrid`, and the words in quotes are its changes, from `lab/modeltest`.
It draws those at random, so it plays each kind of history, and not each test's own. The stores that most of these tests made at e9d505af are the cases of `TestAStoreOfFormat4BidsTheSameOnceConvertedOrAsksWhereThatSatOut`.

## node/carried_edit_test.go

No edit is carried. `node/agent_edit_test.go` has what happens instead, for a waiting file, an old copy and an edit that awaits a restart.

- TestAnEditOutlastsAChangeOfEquipmentThatWasWaiting
- TestAnEditReachesAFileThatAwaitsItsAmendmentEvenInAnOldCopy
- TestAnEditThatIsTakenBackLeavesAWaitingFileItsOwnFigure
- TestAnEditIsNotUndoneBecauseAPartOfItIsNotEnrolled
- TestAnOldCopyThatMissedAnEditLeavesAWaitingFileItsOwnFigure
- TestAnEditIsMadeInAFileThatAwaitsItsAmendmentThoughAnotherWasEnrolledSince
- TestAStandbyMakesAMissedEditInAWaitingFileThoughAnotherHasComeIntoForce
- TestAnEditThatNeverReachedTheVaultAndWasUndoneIsNotInAWaitingFile
- TestAFileThatIsEnrolledAgainKeepsTheEditsThatStillHold
- TestAnEditOutlastsAChangeOfEquipmentThatComesBeforeTheRestart

## node/folder/edit_test.go

No edit is carried.

- TestAnEditIsCarriedToTheSameEquipmentAsFarAsItFits
- TestAnEditThatAddsOrRemovesAnInterfaceIsCarriedOrNamed

## node/renamed_test.go

A name cannot be edited (`TestNoEditChangesWhatANumberStandsFor`), and a rename is a file like any other. Renames are changes in the year of weekly models, and `TestARowKeepsItsEquipmentUnderAFormerName` has the old rows.

- TestAnAgentKnowsANameThatItHasEnrolledAndKeepsItsEdits
- TestANameThatIsEditedKeepsOutNoFileAndOutlastsAChangeOfEquipment
- TestAnEditCanUndoARenameThatWasEnrolled
- TestAnEditThatUndidARenameOutlastsANewStartOfTheVault
- TestAnEditCanUndoARenameJustBeforeANewVaultBegins
- TestAnEnrolledNameHoldsBesideOneThatWasEdited
- TestAStandbyKnowsANameThatCameAndWentByEdits
- TestAnEnrolmentRenamesAUnitWhoseNameWasEdited
- TestARenameDoesNotComeWithAnEarlierChangeOfEquipment
- TestARenameAwaitsItsAmendment
- TestAStandbyTakesNoScheduledRenameForAnEdit
- TestAnEditedNameLastsWhileItsEnrolmentAwaitsAnAmendment

## node/rebuilt_tie_test.go

It was an open bug. A rebuilt tie keeps its number: "rebuild" in the year of weekly models.

- TestARebuiltTieCostsNoPoolItsQuorum

## node/inputs_test.go

Nothing guesses a takeover from the dispatch in force any more.

- TestTheDataFolderSaysWhetherTheDispatchInForceCoversTheRegion

## node/inputs/amendments_test.go

Each needed a number to go to something else, or a list of missed rosters. "move link", "redraw" and the absences of the year of weekly models cover what is left. A product's number cannot change its meaning: `TestNoAmendmentMayGiveAReserveNumberAnotherMeaning`.

- TestNoLinkOrInterfaceTakesAnothersInputsWithItsNumber
- TestANewProductDoesNotTakeADroppedOnesInputs
- TestANameInAFileMeansWhatItDoesInItsRowsInterval
- TestDiscardingTheInputsKeepsABidThatTheLastRunNeverWroteDown
- TestOnlyARosterThatMayHaveHeldCountsAsAnEarlierOne
- TestAnInputForAUnitThatWasCalledOffIsNotBidForAnother

## node/inputs/answers_test.go

There are no doubts to answer. The histories are "rebuild", "second circuit" and "line returns" in the year of weekly models.

- TestAnInputForAFormerBranchAnswersNoDoubt
- TestAnInputForAFormerBranchAnswersNoDoubtAfterAMissedRoster
- TestAnInputForABranchThatNeverCameAnswersNoDoubt
- TestAnAnswerHoldsThoughItsNumberLaterGoesToAStranger
- TestAFormerBranchsIdleInputIsNotAskedForIfItHidesNoDoubt
- TestARowAnswersADoubtAboutAPlanForItsInterval
- TestARowForAnAmendmentThatWasReplacedAnswersNoDoubtAboutItsInterval
- TestAWarningAsksForNoBranchThatHasGone
- TestAnInputForAFormerBranchAnswersNoDoubtAboutARequest
- TestAnInputForACircuitThatCameAndWentUnseenAnswersNoDoubt
- TestAnAnswerHoldsThoughItsBranchWasAwayInAMissedRoster

## node/inputs/open_answers_test.go

These were open bugs of those answers.

- TestARequestForASecondCircuitThatNeverCameAnswersNoDoubt
- TestAPlanThatHasBeenAnsweredIsNotAskedForAgain
- TestAnAnswerHoldsThoughItsAgentMissesTwoRosters
- TestAnAnswerForATwinNeedsNoDiscardAfterAMissedRoster
- TestAFormerBranchsOtherRatingIsNotAskedFor
- TestARowForAPostponedRebuildCountsOnceTheOldRowHasGone
- TestAnAnsweredRowIsNotAskedForWhenItsNumberGoesToAStranger
- TestAMissedCircuitsInputAnswersNoDoubtThoughTheRebuildIsMissedToo

## node/inputs/by_hand_test.go

Only format 3 could move a product: `TestAFigureOfFormat3ForAProductThatWasEverMovedIsAQuestion`.

- TestAFileThatMayOrMayNotBeUnderTheProductsNewNumbersIsNotBid
- TestARenumberedFileLosesNoFigureThatEqualsADroppedProducts
- TestAFileLosesNoFigureThatMovesToANumberWhichWasGivenUpEarlier
- TestInputsThatAreListedAndSentAgainPassToNoOtherProduct

## node/inputs/moved_test.go

The same.

- TestNoReserveFigureIsBidUnderANumberThatHasMovedUntilItIsGivenAgain
- TestANewProductDoesNotTakeADroppedOnesFiguresInTheRegionsFile
- TestARegionThatAnswersBeforeAMoveMissesNoInterval
- TestNoLaterChangeHasAnOldFigureReadUnderTheNewNumbers

## node/inputs/upgraded_test.go

The same, and `TestNoInputPassesToOtherEquipmentWithAFileFromBeforeTheUpgrade`.

- TestAnUpgradeKeepsTheInputsForAProductThatReplacesAnother
- TestAnUpgradeGivesANewProductNoneOfTheOldOnesInputs
- TestAnUpgradeKeepsTheInputsForALinkThatMovesButNotForOneWithAnothersNumber

## node/inputs/doubts_test.go

The same for products. A bus that gets another number in its case is "renumber" in the year of weekly models. What a new vault did about a moved product has no replacement: see the limits in the entry.

- TestANewVaultKeepsAFilesFiguresWithTheirProduct
- TestAFileWhoseClaimsAreLostIsNotReadUnderTodaysNumbers
- TestANewVaultDoesNotGuessWhatTheRegionsOwnFiguresAreFor
- TestAnUpgradeGivesANewProductNoFarPlanOfTheOneThatItReplaces
- TestAnUpgradeDoubtsNoPlanThatWasGivenOnceItsProductWasInForce
- TestALoadDoesNotStayWithItsNumberWhenItsBusGetsAnother
- TestARowThatIsWrittenAfterADiscardIsNotDoubted
- TestAProductThatHasChangedOnlyByAllowedStepsIsNotDoubted

## node/inputs/gateways_test.go

`TestAGatewaysLoadDoesNotOutliveItsModel` and `TestALoadOfFormat1IsAQuestionOnlyIfItMayBeAGatewaysUnderAnotherModel`.

- TestAGatewaysLoadThatRepeatedTheOldModelGivesWayToTheNewOne
- TestAnOperatorsOwnLoadForAGatewayDoesNotOutliveItsModel
- TestABusThatBecomesAGatewayDoesNotKeepItsOwnLoad
- TestAGatewaysLoadOutlastsAnUpgradeThatChangesNoModel
- TestABusThatBecomesAGatewayInTheSameRestartAsAnUpgradeDoesNotKeepItsOwnLoad
- TestAStartOnAModelThatIsNotYetEnrolledDropsNoLoad
- TestAnUpgradeKeepsTheLoadsOfARegionThatHasAddedAnOrdinaryBus

## node/inputs/lapses_test.go

Nothing lapses. "move line", "rename unit", "unit returns" and the postponements of the year of weekly models are these histories.

- TestNoOutagePassesToAnUnnamedLineWithAnotherEndUntilTheOperatorSaysSo
- TestAnOutageForALineThatWasCalledOffOpensNoOtherAndIsNamed
- TestAPastOfferThatNeverCountedKeepsNoRegionOut
- TestAnOfferWaitsAndIsNamedIfItsUnitCameAndWentWhileTheRegionSatOut
- TestAnOfferKeepsARegionOutIfTheVeryAmendmentThatItWasForHasHeld
- TestAUnitThatWasNotThereHasNotBeenRenamed
- TestWhatMovesIntoADroppedProductsOrZonesPlaceDoesNotTakeItsInputs
- TestALapseIsForetoldAndIsNamedUntilItIsMendedOrLongPast
- TestARetiredUnitsRowKeepsOutNoFileOnceItsNumberIsAnothers
- TestARowUnderARenamedUnitsOldNameIsNotPassedOver
- TestARowUnderARenamedBussOldNameKeepsOutNoFile
- TestARowIsNewIfItNamesAnotherUnit
- TestAnOfferUnderAComingNameHoldsHoweverThatNameComesOrIfItDoesNot
- TestALossPointForABranchThatHasMovedKeepsNoRegionOut

## node/inputs/loss_test.go

Inputs always fit. `TestAVaultThatCannotBeDecodedIsNotTakenForAnEmptyOne` has what is left of the discard.

- TestInputsThatDoNotFitCanBeReadAndThenDiscarded

## node/inputs/namesakes_test.go

A key belongs to one number, and nothing is turned round: "unit's successor", "line's successor" and the turned branches of every export in the year of weekly models.

- TestARowThatNamesANewUnitCountsThoughARetiredOneWithItsNumberHadTheSame
- TestARetiredUnitsPastRowIsNotBidForOneThatGetsItsName
- TestARowWithOnlyThePartOfANameThatTwoUnitsShareStaysWithTheRetiredOne
- TestARetiredUnitsPlanIsDoubtedIfAnotherGetsItsName
- TestARowIsDoubtedIfItsNameGoesToAnotherNumberAndAnotherBusAtOnce
- TestARowThatIsWrittenForTheNewBearerOfANameCounts
- TestABranchThatIsTurnedRoundKeepsItsOutageButNotItsLossPoint
- TestAnOutageIsDoubtedIfItsBranchGoesAsAnotherComesInItsPlace
- TestARowWithAUnitsWholeNameCountsThoughARetiredSisterHadTheSame
- TestALapsedRowDoesNotComeBackUnderANewName
- TestAUnitThatComesBackUnderANewNameDoesSoWithoutItsOldRows
- TestABranchThatIsTurnedRoundAndRenumberedLosesItsLossPoint
- TestInputsThatHaveEndedAreNotDoubtedWhenTheirBranchIsRebuilt
- TestAPlanIsDoubtedWhenItsBranchIsRebuiltThoughAnEarlierOutageHasEnded
- TestARatingIsDoubtedIfARebuiltBranchHasAnother
- TestAnInterfaceKeepsItsLimitIfItsSignChangesWithItsBranch

## node/inputs/numbers_test.go

Every export in the year of weekly models shuffles its rows.

- TestAPlannedOutageNeverPassesToAnotherBranchWithItsNumber

## node/inputs/open_doubts_test.go

These were open bugs: "sister", "second circuit", "unit's successor" and the turned branches of the year of weekly models.

- TestANewProductsFigureCountsThoughTheOldOneHadTheSame
- TestATwinThatIsPutInFirstTakesNoInputOfItsLike
- TestARegionStaysInThoughNobodySaysWhatAnInputIsFor
- TestAPastRowKeepsOutNoFileOnceAnotherUnitSharesItsName
- TestAUnitThatIsReplacedUnderItsNameKeepsNoRegionOut
- TestNoLineIsBidTurnedRoundUnderItsOldSignOnAnInterface

## node/inputs/open_random_test.go

It was an open bug. `TestAnAmendedAgentBidsWhatItWasToldAndOpensEveryBid` lends plants back and forth, with `inputs_from`.

- TestALineThatComesBackBringsNoRowFromBeforeItsFirstStay

## node/inputs/split_bus_test.go

"split" in the year of weekly models. Which bus is which is for package `register` to say.

- TestASplitBusNeverTakesTheLoadOfOneWhoseNumberItGets

## node/inputs/successors_test.go

A rebuilt branch keeps its number: "rebuild" and "move line" in the year of weekly models.

- TestAnOutageIsNotLostInSilenceWhenARebuildIsUndone
- TestAnOutageThatEndedUnderAnotherNumberDoesNotComeBack
- TestARatingThatWasNeverInDoubtDoesNotComeBackOnceAnotherHasFollowedIt
- TestTheWayBackFromARebuildKeepsNoRegionOutForNothing
- TestAnOutageIsDoubtedThoughTheAgentMissedTheRosterThatRenumberedItsBranch
- TestADoubtPassesToTheNextSuccessorUnlessItHasBeenAnswered
- TestADoubtedPlanPassesToTheNextSuccessorAndStaysWithTheOthers
- TestADoubtAboutAMovedEndPassesToASuccessor
- TestADoubtNamesATwinWhoseNumberMayHavePassedToTheLineThatIsOut
- TestADoubtNamesEveryParallelLineThatAnOutageMayBeFor
- TestARatingThatChangesNothingCountsWhenItsBranchComesBack
- TestNoOutageIsDoubtedWhereNoUnnamedBranchMayHaveGotAnotherNumber
- TestADoubtKeepsItsSuccessorsUntilOneGivesWayToAnother

## node/inputs/successors_gaps_test.go

The same, with its absences.

- TestAnOutageIsDoubtedThoughTheAgentMissedTheWholeLifeOfItsBranch
- TestAMissedBranchThatTookNoOthersPlaceLeavesNoDoubt
- TestAnAgentThatMissedARebuildAndItsUndoingAsksWhatAnyOtherWould
- TestAnUnansweredDoubtComesBackWithItsSuccessor
- TestAnUnansweredDoubtComesBackWithTheSecondOfThreeSuccessors

## node/inputs/takeover_test.go

The register says what was taken over: "hand over" in the year of weekly models, `TestALoanIsFoundThoughTheAgentWasDownForAllOfIt` and `TestEquipmentThatAFileFromBeforeTheUpgradeTakesOverIsNotBidAtItsFigures`.

- TestAStartOnAFileThatIsNotYetEnrolledCostsNothingOnceTheOldOneIsBack
- TestAnUpgradeAsksNothingForEquipmentThatWasTakenOverBeforeIt
- TestATakeoverIsFoundThoughItsFirstStartIsAlsoTheUpgrade
- TestATakeoverIsFoundInAStoreThatDoesNotSayWhatTheRegionHad
- TestABusThatIsTakenOverIsNotBidAtItsFilesLoad
- TestAUnitThatComesBackIsNotBidAtTheOfferThatItLeftWith
- TestALineThatComesBackDoesNotBringTheOutageThatItLeftWith
- TestAnUpgradeDropsNoInputsForEquipmentThatItOnlySuspectsToBeNew

## node/inputs/twins_test.go

Package `register` asks about twins: "sister" and "second circuit" in the year of weekly models.

- TestNoInputPassesBetweenThingsInOnePlaceThatHaveNoNames
- TestATwinThatIsReplacedByItsLikeKeepsItsNumber
- TestNoInputPassesBetweenTwinsThatAreAlikeInEveryFigure

## power/csvfile/csvfile_test.go

Nothing lists the numbers in a file any more. `TestNoNewRowHasABareNumberOnceTheFeedsUseKeys` has the one use that is left.

- TestEquipmentThatIsGivenByNumberIsFoundInAnyColumn
