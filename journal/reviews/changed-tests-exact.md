# Tests that changed with the take-back

All are in `internal/power/solver/coordinator` unless another package is named. Those that only lost their mark as an open bug are not listed.

## Deleted

| test | why its hazard is gone |
| --- | --- |
| `TestNoAmountIsSoNearAWholeWattThatThousandsOfItsErrorsAddUp`, `TestOutputsThatAllGoToTheirNearestWattFollowOnlyInFormat1` | Outputs are not rounded. |
| `TestEveryStepOfRelaxationGivesRoomBeyondTheLast`, `TestFormat1HadNoFineSteps`, `TestReplicasThatAllLieCannotChooseAmongTwinsByHowFarLimitsGiveWay`, and in `dispatch` `TestAuditorsTakeTheFewestStepsOfRelaxationAndNoMore`, `TestTheRegionThatWasHeldLaterMustBeShownAsTheDispatchHasIt` and `TestAnAuditorHoldsItsOwnRegionToTheRelaxationOfTheHeldOne` | There are no steps. An agent insists on the one relaxation. |
| `TestASharedShortageIsSolvedCentrallyOnceTheBidsHaveConverged` | It ends in bids. `TestTheShortageOfAnInterconnectionEndsInBids` holds a leader to 10 W there. |
| `TestNoWitnessCountersignsAnOrdinaryRoundWithAVerySensitiveLimit` | That rule guarded against rounded outputs. |

## Replaced

| test | now |
| --- | --- |
| `TestOnlyTheCapacitorsOwnerIsLeftOutForAnIslandsLastWatts`, `TestARegionWhoseLinesMagnifyANeighboursRoundingIsTheOneThatIsLeftOut` | The same grids must be dispatched rightly, with nobody left out: `TestNobodyIsLeftOutForAnIslandsLastWatts`, `TestNobodyIsLeftOutForLinesThatMagnifyANeighboursHalfWatts`. |
| `TestReplicasThatAllLieHaveNoChoiceOfPricesInACloseCall`, `TestReplicasThatAllLieCannotMakeACloseCallByLeavingTheWattsIn` | They were expected to fail. Two tests pin [the bounds](../../SECURITY.md#what-no-check-of-figures-can-do) instead. |
| `TestAScheduleThatHidesWattsBesideACapacitorIsTurnedDownButConvictsNobody` | It convicts. Only rounds of earlier programs needed the excuse. |
| `contingency`: `TestAFactorThatIsAHairOffIsProvenSoFromFormat2`; `TestAClaimCannotShadeAFlowThatOthersCheckTheirPairsBy`; `TestAPairWithAFactorOfThousandsHasAShadowPriceThatGivesTheBusPrices` | Each lost its half about format 1. |
| `TestFinePartsHoldOnlyLastDigits`, `TestASpoiledUpdateIsProof` | Missing fine parts convict, where needless ones did. |
| `TestAnUpdateStatesTheErrorOfTheAnglesAsTheyAreSent` | It shows that fine parts matter by dropping them itself, since no update does. |
| `TestLeaderCannotMoveAThousandDollarsOfASharedShortage`, `TestLeaderCannotEndAnIntervalWithASmallShortageAllInOneRegion` | They demand bids, and the second allows 10 W. |
| `TestALeaderThatSharesAPriceBetweenTwinsHasNoDispatch` | Its lie has fine multipliers, or a witness would stop it for those. |
| `TestALoopThatResonatesInsideARegionOverloadsNoLineInSilence` | Seed 2229 is now dispatched rightly, and has moved to the test after it. |
| `TestNoLieAboutAnInterfacePassesItsRegions`, and two tables of lies | A false relaxation stays under the new bound of 10 W, so that it reaches the check that is meant. |
| `TestReplicasThatAllLieCannotChooseAmongEqualOffersBesideACapacitor` | It adds a gain of a million, and allows 1 MW in place of 10. |
| `TestReplicasThatAllLieCannotSpreadAnIslandsImbalanceOverManyRegionsWithCapacitors` | It adds smaller lies, and one must be sealed. |
