# Tests that changed with one way to commit

See [one way to commit](../decisions/one-way-to-commit.md) and [notices](../decisions/notices.md). The comparison is with 4f5ed9e8.

## Restated under the new rules

| test | change |
| --- | --- |
| `sim`: `TestAnIntervalIsRefusedIfItsQuorumHangsUpBeforeTheLastShareOfTheSeal`, and the five of a star in `timely_refusal_test.go` | They ask for a whole notice where they asked for a refusal. The first must now have it by the deadline, and not within a deadline of the fault. |
| `sim`: `Interval.Took`, and the referee | A whole notice counts as the verdict. The referee demands one wherever it demanded a refusal by the replicas alone, and checks that each is true. One outcome must now hold even if every replica lies. A voter may leave its lock for a refusal if another dispatch has a later lock that was never committed. |
| `sim`: the storm of `rekey_storm_test.go` | It no longer waits for a refusal while the agents are away. |
| `sim`: `TestAKeyThatIsRetiredInAnIntervalCannotSaveADispatchThatNoWitnessChecked` | The key is used only after it is retired. Before, it is a second lying replica. |
| `sim`: `TestOneAgentThatHearsLateOfNewKeysCannotBeUsedToHaveAnIntervalRefused`, `TestTwoReplicasOnOldDisksLearnARefusalByRetiredKeysFromTheThird` | The first no longer insists that agents sign for the liar. In the second the refusal is committed when the agents return. |
| `sim`: `TestAnAgentThatDoubtsARefusalSendsNoReportForThatInterval` | Renamed `TestNoAgentReportsForARefusedIntervalAfterAChangeOfKeys`. Its seed plays another run now, but its cause has gone: no agent doubts anything. |
| `sim`: `TestAGenuineRefusalOutlastsAChangeOfKeysAtAnyMoment` | Now `TestANoticeIsGivenThoughKeysChangeAtAnyMoment`. |
| `signed`: `TestACertificateNeedsEnoughDistinctVoters`, `TestAnOutcomeIsCommittedOnlyByEnoughConfirmations`, `TestWhichVotersAreEnough`. `rounds`: `TestNeitherTheAgentsNorTheReplicasAloneCertifyEvenARefusal`. `replica`: `TestNothingIsCountersignedUntilTheAgentsHaveShownIt` | What the replicas alone sign must now be rejected. The last two were renamed. |
| `signed`: `TestADispatchCannotBeLockedOnByCallingItARefusal` (was `TestReplicasAloneCannotLockOnADispatch`). `history`: `TestARepairMustFitTheNextRecord` | Their refusal has a quorum. The first draft had dropped the check that the second guards, and we put it back. |
| `turn`: `TestKeysStolenYearsApartDoNotAddUp`, `TestKeysEndOnlyTheirOwnTurnsAndOnlyUntilOneIsRetired` (was `TestAKeyEndsNoTurnFromTheMomentThatItIsRetired`), three tests of `agent/sign_test.go`, and `amend` in the replica's tests | After a change of keys they go on in the new keys' turns. |
| `replica`: `TestALockedWitnessSignsNothingElse`, `TestAWitnessWhoseSignerRefusesSendsNothingInPlaceOfASignature` | The leader gives the first receipt for a refusal too. The second also forbids a vouch. |
| `signer`: `TestANonceSealsOneDispatchOfItsOwnTurn` | It also shows that an agent signs only after a witness. |
| `agent`: `TestAPieceIsWrittenAtOnceAndOnlyOnce` (was `TestAPieceIsWrittenOnceAndNeverAlone`) | **Weaker by one write.** An agent seals before it may sign, so the piece cannot share that write. |
| `replica`: `TestForgedAnswersAndStrayRecordsKeepNoReplicaFromCatchingUp`. `node`: `TestMalformedRecordsCannotStopThePool` | They were named for Raft, and forge the fields that are left. |
| Script 11 | It shows a notice. Script 25 is new. |

## Two open bugs that had stopped showing

- `TestRefusalIsCommittedByTheDeadlineThoughTwoLeadersInARowHoldItUp`: the hostile leaders still gave their notices, which stood in for the refusal. They now withhold
  those, and the bug shows again. It stays open.
- `TestAnIntervalIsLearntThoughItsOnlyWholeCopyIsAwayAndAnAgentKeepsBackItsPiece` was one seed, whose faults now strike at other moments: the disk is lost at 9.07 s and
  not 8.20. Nothing was cured. `TestAnIntervalWhoseOnlyWholeCopyIsAwayIsSavedOnceThatIsBack` stages it by hand.

## Expected failures that became pins of a limit

[SECURITY.md](../../SECURITY.md#what-no-agreement-protocol-can-do) has the argument for each. Each new test asserts the safe behaviour and its bound.

| was | is |
| --- | --- |
| `TestAnIntervalIsRefusedThoughItsQuorumFallsSilentBetweenSealingAndConfirming` | `TestAQuorumThatFallsSilentBetweenSealingAndConfirmingPutsTheVerdictOffOnlyUntilItIsBack` |
| `TestReplicasThatRestartWhileTheAgentsAreAwayRefuseByTheDeadline` | `TestReplicasThatRestartWhileTheAgentsAreAwayPutTheVerdictOffOnlyUntilThoseAreBack` |
| `TestReplicasAndAQuorumOfAgentsThatAllGoBackRefuseNothingThatWasSaved` | `TestReplicasAndAQuorumOfAgentsThatAllGoBackActAsAfterAPowerCut` |
| `TestALockedDispatchWhoseEveryCopyIsLostDoesNotStopThePool` | `TestALockedDispatchWhoseEveryCopyIsLostIsRebuiltFromTheAgents`, `TestALockedDispatchOfWhichAPartIsLostEverywhereIsNeverContradicted` |

## Deleted

Commits 36ba0877 and 7dda7e3c have every name.

| tests | why their hazard has gone | what guards that |
| --- | --- | --- |
| `raftlog`, all five, and `TestRaftMessageTakesMemoryInProportion` | There is no Raft, and no protobuf. | `history`'s tests, and `hostile_history_test.go` |
| `sim/doubted_lock_test.go`, and most of those that left `late_certificates_test.go`, `late_receipts_test.go`, `old_rosters_test.go` and `retired_keys_test.go` | Each starts from a lock or a refusal by the replicas alone. | the thief's campaign, and `model/keys` |
| `hearsay_test.go`, `reaffirm_test.go`, `retired_test.go` and `forging_test.go` of `replica`, `agent` and `signer`; those about retired keys in `agent/catchup_test.go`, `agent/outcome_test.go`, `history/repair_test.go` and `replica/old_roster_test.go` | No such lock or refusal verifies, so nothing is doubted, vouched for or signed again. | `TestACertificateNeedsEnoughDistinctVoters`, `TestAnOutcomeIsCommittedOnlyByEnoughConfirmations` |
| `TestReplicasInDifferentTurnsMeetAgainAfterAllTheirKeysChange`, `TestNoViewChangeCountsFromBeforeTheRosterOfTheNewestOutcome`, `TestAViewChangeByAStolenKeyIsNotSignedAgainWithTheNewOne` | New keys begin in a turn of their own. | the two tests of `turn` above |
| `TestEachTurnButTheFirstSetsItsFirstNumbersAside`, `TestOneKindOfSetSaysNothingOfTheOther`, `TestARefusalIsConfirmedOnlyOnceTheLeaderHoldsIt` | No leader is followed by the replicas alone. | `model/headers` |
| `TestOnlyOnDemandIsAMajorityBelievedThatTheTimeIsUp` | That rule has moved to the notice. | `TestOnlyOnDemandIsAMajoritysPledgeBelievedThatTheTimeIsUp` |

## Changed in [the second reading](review-commit.md), and [read by another](review-pilot.md)

| test | change |
| --- | --- |
| `TestLeadersDoNotEachWaitForAnAgentThatWithholdsItsShareOfTheSeal` | At seed 32 under ADMM, the first leader used up its share 12 ms before interval 1 was saved. That change of leader fell into interval 2, and was counted with the two that the test allows. It is now left out, if interval 1 outlasted a share with no change and its leader never lied. The seeds and the limit are the same. |
| `TestALargeRegionOnAThinLineStaysInThoughALiarTakesItsFirstWholeReport` | This open bug had stopped showing at its one moment, and nothing had cured it. It now tries three more moments, and shows again. |

In format 4 the first of those is back as it was, and excuses no change of leader. It passes its 40 seeds, under ADMM too.
