# Tests of an agent's inputs that format 3 changed

The tests of `node/operator` moved to `inputs`, `spool` and `operator`, on the fixture in `lab/inputstest`. These changed in substance.

| test | change, and why |
| --- | --- |
| `TestARestartTakesInputsForAnIntervalThatNoRoundHasOpened` | Deleted: it stated the opposite of the new rule. `TestARunTakesNoInputsForAnIntervalThatOpenedBeforeItStarted` replaces it, and `TestAClockThatIsPutRightReopensTheInterval` has its hazard. |
| `TestARestartedAgentTakesNoOtherInputsForASavedInterval` | Still wants 409, but starts the replicas, since the agent's inputs are there. |
| `TestMyRegionDoesNotShowTheBaseCaseAsDispatchedOnceTheBidIsLost` | Now `TestMyRegionShowsItsBidThoughItsDiskIsLost`. `TestARepeatIsConfirmedOnlyIfTheEarlierRunBidIt` has a bid that is truly lost. |
| `TestAnOutageIsNotConfirmedIfAFullDiskKeepsItsNoteFromGoingOut` | Still wants 503, and then 204. It no longer wants the unconfirmed change to be held. |
| Two tests `TestOnDemandAFeedThat…` | Their bug is cured, so they must pass. One now goes through HTTP, and so waits for a true 204. |
| Four tests of takeovers | Await only offers after taking over only a unit. The region's own loads are no longer counted as lost. It still sits out. |
| `TestAFeedThatHadNoEndLineBeforeTheUpgradeGoesOn` | Moved to `upgrade`, which now sets the option. |
| `TestStorageIsBoundedAndForgetsNothingInForce` | Its last lines wanted 507 for the coming interval, which was the bug. See `TestFarPlansLeaveRoomForTheComingInterval`. |
| `TestAFeedOfChangesIsToldWhileItsRegionSitsOut` | Loses the vault, since a lost disk no longer loses anything. |
| `TestBadMarketInputsNameTheirFieldAndChangeNothing` | Four errors have other words. |
| `TestAFileThatIsSlowToReadDoesNotHoldUpAnInterval` | Opens the interval, in place of trying the lock. |
| Whole pools with files | Their files have `end`, and the harness no longer waives it. |

## Deleted with the mechanisms that only detected a loss

| files | where the hazard is tested now |
| --- | --- |
| `any_old_disk`, `loss`, `restating`, `leftovers`, and those of `feed_hazards`, `inputs` and `lost_inputs` about restating | An old disk loses nothing: `TestAnAgentBidsAndReadsBackWhatItWasTold`, and `spool/memory_test.go`. An old vault: `inputs/loss_test.go`. Marks on single plans are gone. |
| `old_folder`, `contest`, `TestWhichIntervalsAnEarlierRunMayHaveSealed` | `inputs/bid_test.go`, which has the open bug of pools on demand again. |
| `revision` | The vault's own tests, and `TestARequestIsNotConfirmedBeforeItsOwnWriteIs`. |
| `format1` | `upgrade/inputs_test.go`. |

## The random test's model, on a unit that was never bid

Seed 9900431 of `TestAnAmendedAgentBidsWhatItWasToldAndOpensEveryBid` failed.

**The history.** Generator 7 is wind, and has offers. Diesel is scheduled to take its number, and is offered. That amendment is undone and made again.
The region sits out diesel's one interval, for wind's offers. Then solar has the number at wind's bus, which counts as wind renamed.

**Who was right.** The model took diesel's offer to have counted, and so wanted the region to sit out until all inputs were discarded. The store bids wind's offer, keeps diesel's waiting, and names it in `warnings`.
That breaks no promise. Diesel's offer was in no bid, is not bid for solar (P129), and is not lost (P54): it counts if diesel comes again.
[The procedure](../../docs/procedures.md#changing-a-regions-equipment) has an input for a postponed change wait, and be named if its number stands for something else.
A region that sits out notes no names, and [a roster has only numbers](../decisions/claims.md#what-is-not-known), so nothing shows that the second amendment brought diesel.

**The change.** In `enter`, an offer for generator 7 goes on waiting under a layout that clashes, unless it was given for that very version. Every other input is treated as before.
The model still allows one outcome: the region must bid, with exactly wind's figures. No step, seed or count has changed.

| new test | what it demands |
| --- | --- |
| `TestAnOfferWaitsAndIsNamedIfItsUnitCameAndWentWhileTheRegionSatOut` | That history, with restarts. It also demands the warning, which the model does not while wind has an offer. |
| `TestAnOfferKeepsARegionOutIfTheVeryAmendmentThatItWasForHasHeld` | Without the undoing, the region still sits out. |

**A second reader's verdict: as strict as before.** The old model was wrong to demand a sitting out for an offer that was in no bid, and the new one still allows a single outcome.
Of seeds 9900400 to 9900499, the old model fails only that one, and the new one none.
The exception copies a rule of the store's (`afterStaying`), so the model is no independent judge of that rule. Four mutants of it were tried, and the new tests fail each.
Two let the offer count, and the seed fails those too. Only the new tests, and not that seed, see the offer lapse, or wait though its very amendment has held.

## The undone rebuild

`TestAnOutageIsNotLostInSilenceWhenARebuildIsUndone` wanted the old outage bid unasked. Since 56a3460d it wants a warning, a sit-out, and the outage once that is answered.

**Checked by someone else.** The old test demanded a guess: "8 out, 9 in service, 8 back" may also be one line that was repaired. The new one is as strict against a silent loss, and fails without `retireAnswered` or the doubt on the way back.
Its last check only echoes its own answer, so the warning and the sit-out are what it shows.

dc85d943 changed this test and `TestADoubtNamesEveryParallelLineThatAnOutageMayBeFor`. Another reader found both stricter: the old ones pass on that commit, and the new ones fail on its parent.
