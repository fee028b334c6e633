# Changed tests: corrections, CGMES, folded outages and sketches

A second reader, who wrote none of it, read every line that was changed or removed since `a71e1d42` in tests, fixtures, samples, the lists of mutants and the rig's patch. Tests that were only added were not reviewed.

## Three had grown weaker

| test | what was lost | now |
| --- | --- | --- |
| `TestGuessingZeroFindsUnderATenthOfIdleOffers` | It passed because its attack had stopped guessing. See below. | It guesses again, and is expected to fail. |
| `TestATakeBackThatAPlantCutsDoesNotDependOnItsRoomsPrices` | It stopped at the first difference. That hid that under bids the witness turned down its third start, so it could not have passed with W34 cured. | It goes on. The third start is 10⁻⁸ of the range from the end, where rounding decided. All three are followed, and differ by 2.6 W as before. |
| `link-takes-anothers-inputs`, in [the restated scripts](twenty-five/scripts.patch) | It asked that link 1 be idle. That is also so in the bug, where the new link takes that number and its outage. | It finds the link by its ends, and passes with real processes. |

With the repricing of rooms taken out, `TestATakeBackDoesNotDependOnWhereTheRoomsPricesWereLeft` fails under both methods. We first tried leaving the auction's own point unmoved as the third start. The planted fault then passed under bids.

### S11

In the test's pool 62 units are never marginal, and 8 of them offer $0.

| the attacker guesses $0 for | offers of $0 found | such guesses |
| --- | --- | --- |
| every unit, with no report | 8 | 62 |
| each that a sketch draws as cheap | 8 | 22 |

With its one other find, the second attack has 9 of 62, which is the 15% for which S11 was listed. At `e9d505af` the reports led to 1.
The wide cell is a real gain, since the guess is now wrong two times in three. `TestNoReportTellsAnOfferOfZeroFromOtherCheapOnes` keeps that, and fails if the cell is taken out.
But a sketch still shows where to guess, and on `goc10000-400` 409 offers of $0 can be told from their neighbours. So S11 is listed again. `with_zero` of `bench/leak` leaves out guesses in the wide cell.

## As strict, or stricter

| test | the change | why it is sound |
| --- | --- | --- |
| `TestASketchFollowsACurveWithAFewStrokes` | A stroke's ends may be $2 off, and not $1. | The bound is still one cell, and the cell has doubled. It is a looser figure, which the manual gives. |
| `TestASketchTellsNoMoreOfAnOfferThanItsCell` | Twice the range must give the same four sketches. | It is stricter. |
| `TestReplicasWhoseSyncsTakeSecondsSaveTheIntervalsOfAPoolWithStandbys` | It is removed. | It is seed 1 of the twelve of `TestStandbysCostNoIntervalWhileTheReplicasSyncsTakeSeconds`, which must now pass. A campaign does not check that its fault struck, but this one is set for an opening. |
| `TestASpeakerWhoseClockIsBehindLosesTheRole`, `TestAFollowersFloodOfOffersDrawsOneReceipt`, `TestOlderAdviceDoesNotStandForAnIntervalThatIsNowInfeasible` | They must pass. | The first and last also ask for more. |
| the tests of an auditor's stock, and `TestNoAuditIsSentAStandInWhileASiteStaysAway` | What is left out has another type. | Each lie is kept, and there are more. A failed reply's stock is compared by its lengths, as before. |
| `TestAPreviewCannotSwellAReadersMemory` | A preview before any dispatch is now held, so that case is a vast one. | The rule has changed. Another test sees that it goes with the first brief. |
| the tests of turns in `replica`, and of factors and bases in `clearing` | They have more cases. | No bound moved. |
| `TestEveryKindOfMessageIsShownInAListedScript` | Four kinds of corrections are excused. | No state machine sends them. The simulator has no reruns, which is a gap. |
| `TestAFormatThatIsNotReadIsRefusedByName` | It has `.uct` for `.xml`. | CGMES is read. |
| the tests of outlooks, outboxes, `verify` and `upgrade` | Names and arguments. | They assert the same. |
| `harmless.txt` | It has two more lines, for errors that only pick the words. | No line was changed, and `checks.txt` lost no function. These were only read. |
| the other ten restated scripts | Commands and flags. | Their verdicts are unchanged. They were only read. |

`internal/past` and the samples of formats 1 to 4 are untouched. Format 5 has one more sample.

## The rig

We applied the old patch and the new, and compared the results. Nothing was run.

It excuses less: a 202 only where there is a standby, and a lost bid only where there is none or before it is seated. It holds both copies to one seal, checks who speaks before each takeover, and demands progress with half a vote fewer.
Its feeds and readers slow down only from 100 regions on. Among its new checks, a correction that is given up is a finding and not a breach, so long as one is saved. So a clean verdict says little of P173's promise of a draft.

## `Bid.CheckRerun`

By reading, it accuses no honest region at ordinary prices. A unit's limits, ramps and store are the same in both runs, and convex, even on an island. Dead buses, the proposer and held regions are passed over, and a unit that may be lost has its own price.
Rounding is worth its margin of $0.10/h only at prices of about $10⁵/MWh, which a pair at its cap can make. We did not try those.

## Promises, and limits that were bugs

No promise was reworded, and all changes to the list add to it. `SECURITY.md` admits one more disclosure, the first previews, and those of corrections. But these limits broke a promise or surprised a user, and were in no list:

| | | test |
| --- | --- | --- |
| W39 | A second region's correction undoes the first's. | fails as expected |
| L8 | The proposer's true inputs are on one disk. | fails as expected |
| S12 | One replica can save a draft that an amendment has ended. | fails as expected |
| R45 | No standby takes over just before a false time that it was told. `623ddea5` is sound, and leaves this. | fails as expected |
| W40 | A rerun's leader chooses in a close call. `protocol.md` said that it could change no draft. | none |
| R44 | Once stand-ins are dropped, any region can prevent a correction. | none |
| E15 | A takeover closes an interval's inputs 5 s early. | none |

R41 was closed, but that interval is still refused on slow cores, which R13 now says. The changelog lacked hot standbys among what is new, and the replicas' 2 GiB among the steps to upgrade.

## Size and repeats

`contingency/lists_test.go` has grown from 498 to 508 lines. `examples/python/verify.py` stays at 954. No other file that changed has over 500.
The 30 first of the 62 pairs that `duplicates` finds are, by their places, imports, tables and the outlines of commands.

## Later

`bf617d0c` excuses four new kinds of message from the test that a script shows each kind. Another reader checked that: only a node sends them, and every older kind is still required.

`go test -race ./internal/node`, as one process on crowded cores, died once with `ThreadSanitizer: CHECK failed`, and reported no race. It looks like Go's issue 78156, of `synctest` under the race detector. We did not reproduce it.
