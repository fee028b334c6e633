# Tests that changed with cuts, rulings and doubts

A second reading of the changes to existing tests and checkers from 673c2de9 to 1c45d26e, and of some earlier ones.

## Looser, and mended

| test | what was lost | what was done |
| --- | --- | --- |
| The referee, on cuts | It did not ask whether they were needed. | It fails if a little less would cost less, by its own flows. It catches cuts that are 0.2 MW too large, in seven markets. It skips a dispatch with a liar's outputs. |
| The referee, on `ruled` | It took that from the dispatch. | It works it out from honest holders' data. It catches a ruling of 90% of the schedule. |
| `TestAFileUnderTheProductsNewNumbersLosesNoFigureThatEqualsAnOldOne` | It went with the moving of figures, but no figure may be lost. | Seven cases must now sit out. The eighth showed [a new bug](../bugs/inputs/new-product-took-an-old-obligation.md). |
| `TestInputsThatAreListedAndSentAgainStayWithTheirProduct` | Nothing sent a listing again. | `TestInputsThatAreListedAndSentAgainPassToNoOtherProduct` |
| Absurd stand-ins, in `coordinator` | They ran only under format 3. | Under format 4 too, a capacitor must cost no honest region its place, and a saved one must stop no interval. Two new tests show [open bugs](../bugs/network/tuner-stops-the-pool.md). |

Under format 4, these four end in that bug's refusal: `TestARegionWhoseStandInIsAbsurdCanStillBeLeftOut`, `TestAnHonestRegionIsNotLeftUnguardedAlongWithALiar`,
`TestALargeHeldRegionCannotForceADenseCentralSolve` and `TestASecondLiarThatBreaksTheSolveIsFoundWhileTheFirstIsAbsentAndAbsurd`. They stay under format 3.

## Looser, and left

| test | why |
| --- | --- |
| `check/money.py` | It does not know cuts. By reading, it would reject a rightful cut of load, and pass needless moves that add up to zero. [It has learned them since.](../bugs/reading/python-readers-took-what-go-rejects.md) |
| `verify.py`, `check/documents.py` | A held violation's price is still exact. Under hard limits they do not ask whether an amendment lets a signed stand-in be cut. Nor does `tieline verify`: auditors do. |
| `TestAMarketTakesTwoRoundsAndThreeInItsTightHour` | Nine cold rounds for seven is the recorded cost of [a fix](../bugs/market/default-window-shows-offers.md) that adds three. |
| `TestAgentsWhoseSyncsTakeSecondsHaveTheirIntervalSaved` | The split keeps each case and limit. The one under ADMM is marked, and is in the README. |

## As strict as before, or stricter

| test | why |
| --- | --- |
| `referee/enrolled.go`, `holding.go`, `market.go` | Each change states a new rule exactly, from the true data. |
| `referee/cuts.go`, in 45ef1842 | It bounds a held exchange in each island, and not in sum. That is the rule of [model.md](../../docs/model.md#cuts), of `cutGroups` and of `check/money.py`. With one island it is the old check. With several, the sum was no rule: it failed right cuts and passed wrong ones. The islands come from the true data. |
| `mayBeCut`, in the same commit | It allowed cuts after any member's amendment, as the rule does, but also ones that no hard limit called for. It [no longer does](../bugs/network/amendment-cut-a-signed-load.md). |
| `TestNoOneRegionCanPutALargerScheduleOnAnothersGateways` | It demanded the mixture of schedules. |
| `TestARulingThatHasChangedSince…`; the rerun of two outside networks | A whole rerun must be exact, and a changed load must be caught. |
| `TestAMachineAtALoadBusIsNotDispatchedInSilence` | The refusal must name the machine. |
| `TestReserveFiguresGoWithTheirProduct…`, two `TestANewVaultKeeps…`, two `TestAnUpgrade…` of a replaced product, `TestAnOutageHoldsThoughAnEnd…`, `reserves.txtar` | They demanded a guess. They demand a warning, a refusal or a sitting out, and the right figures after an answer. |
| `TestInputsThatDoNotFit…`, `TestADiscardedFileCounts…`, `TestUncheckedOutagesDoNotHide…`, `live/vault_test.go` | Only fixtures changed. |
| `TestAnEditThatAddsOrRemovesAnInterface…` | It gained a case. |
| `TestATunerCannotCostAPlainNeighbourTheOptimum`, `playFlooded`, `gridtest` | The tolerances are narrower. Line 5 of `flooded` keeps its raised rating. |
| `TestAReportWithAMesh…` | It names rounds for counts of sends, with the same assertions. |
| `TestAReadingOfNearlyTwice…` | Its 190 MW is in `TestAReadingThatCannotBeTrueIsNotBid`. |
| `TestARestoredFileThatTheFolderNeverHad…` | Its case opens `TestAnOlderFileCancelsAPlanOnceItIsTouched`. |
| Two `TestAStandInLapses…` | They run under format 3. Format 4 refits, which `sim/refits_test.go` judges. |
| `TestAVastUnitIsPickedUp…` | `TestLostUnitsArePickedUpHoweverLittleSurvives` has that size and smaller, and checks the flow. |
| `TestAVeryLargeRegionHasTime…`, `TestLongBriefsEarn…` | They demanded that a hurry takes a region's time. The new bounds are asserted too. |
| `TestAnOutageTooNearResonanceIsCounted…`, `TestLossesMoveAnInsidePrice…` | They run under format 3. Format 4 must guard the outage, and work each price out again. |
| `TestReplicasThatAllLieCannotLetGoOfAPairWithoutNeed` | No pair may be let go of at all. |
| `TestTheEarlierOfTwoBids…` | `TestTheSavedBidOpensThoughItsAgentNeverSawTheOutcome` opens either. |
| `outside-stand-ins.patch` | The old pattern matched no file, since the rig's folders end in `party`. |
| `outside-upgrade-from-format-1.patch` | It changes only what format 1's program is fed. |

## The documents

`SECURITY.md` and the promises are unchanged. Each known issue that left the README has a fix in the journal or a test.
