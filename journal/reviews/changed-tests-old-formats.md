# Tests that changed when the old rules stopped running

[old-formats.md](../decisions/old-formats.md) has the reasons.

| test | what became of it |
| --- | --- |
| `signed`: `TestAProofOfFormat1GetsTheVerdictThatItsOwnProgramGave` | Now `past`: `TestOldArithmeticConvictsNobodyAndIsKeptWhole`, on the same archive. Honest rounds must still not convict. The lies no longer do, by design. |
| `signed`: `TestOfflineRetiredKeysGainNothingByNamingARosterOfFormat1` | Stricter: the forged refusal must fail `Verify`, and the true one must pass alone. |
| `signer`: `TestNoAgentConsentsToASwitchThatVoidsADispatchWhichItHolds` | The ledgers lag by two intervals, not one. The first dispatch after the closing is no longer void, and the test now asserts that too. |
| `evidence`: `TestOnlyAProofThatFormat1MayHaveTakenBarsThoughItFails` | Now `TestAStoredOldProofBarsOnlyIfItsSignaturesAreGenuine`. Such a proof no longer fails to load. |
| `evidence`: `TestABarWithoutAProofIsKeptOnlyForAKeyOfFormat1`; `replica`: `TestABarOfFormat1ThatHasLostItsProofIsPassedOnByAMajority` | That vote is gone. `TestTheSwitchBarsAKeyWithoutItsProofUntilItIsReplaced` and the two tests of `replica/past_test.go` have its hazards. |
| `audit`: `TestAProofOfFormat1ThatCanNoLongerBeCheckedSpoilsNoLedger` | Now `TestAnOldProofThatCanNoLongerBeCheckedSpoilsNoLedger`. The proof counts as held, not as lost. |
| `audit`: `TestTheSamplesOfEveryFormatStillVerify` | Stricter: it compares each document byte for byte. Format 3's history has no refusal by the replicas alone. |
| `node`: `TestAPoolOfFormat1CarriesOnWithItsHistoryOnceItIsSwitched` | Now `TestAnOldPoolCarriesOnWithItsHistoryOnceItIsUpgraded`, for both formats. `format-1.zip` was packed again by the same old program, with a refusal, four proofs and a plan. The absent region is undispatched, not held. |
| `node`: `TestUnderFormat1APartyMakesNoLinkAndSaysWhy` | Now `TestNoPartyStartsOnAnOldFolderOrChangesIt`, which compares every file. |
| `node`: `TestAnAmendmentToAPoolOfFormat1IsConfirmedOnceAMajorityHoldIt`; `api`: `TestAReplicaThatWaitsForTheSwitchOfFormatSaysSoAndTakesIt`; the `status` half of `TestStatusAndUpSayHowAPoolOfFormat1GoesOn` | Deleted. No party runs under an old roster. |
| `transport`: `TestAProgramWithADraftOfTheFormatGetsOnlyAVisit` | Deleted. Such a program knows only format 2, so the greeting now gives it a visit. |
| `dispatch`: `TestOnlyAnAbsentRegionHasStarts...` | Its case for format 1 went. No live part passes under an old roster: `TestNothingCountsUnderARosterOfAnotherFormat`. |
| `client`: three tests of `retired_replicas_test.go`; `cmd`: `TestVerifyRejectsTwoOutcomesOfOneInterval`, `retired_keys.txtar` | Their pools are founded in format 2, where the replicas can refuse alone. Nothing else changed. |
| `cmd`: the rolling upgrade | From format 3 to 4, in place of 2 to 3. |
| `cmd`: `pool.txtar`, `swapped_with_digest.txtar` | They give `--allow-small`, and the first sees the refusal without it. |

Four tests of `cmd/tieline` moved to `node/admin` with their code.
