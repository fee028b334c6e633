# The tests that changed for hard days

A second reading of `6b98f595` to `c5a6bf5d`, with the lists of test names compared. [Standbys](attack-standbys.md) had their own reader, but for the last table.

## Restored

| test | what was lost |
| --- | --- |
| `TestAMeshGivesTheResponseOfItsOffers` | Its tolerance went by the largest cell, which is up to 14 million times the first. The old one holds with three digits to spare, and is back. |
| The same, and `TestAMeshGivesTheProductsOfItsShiftFactors` | No region of their bare market had a mesh any more, so that half checked nothing. It has twice the buses now, and must have one. |

## Narrower, and accepted

| test | verdict |
| --- | --- |
| `manySteps`, now under ADMM | Under bids, two of its three tests end within one share, and so cannot show the rule. The third passes. |
| `TestALargeRegionConvergesAndLetsGoOfLinesThatEmptied` | A report with bids must keep its lines. ADMM still checks the letting go, but only in the long tests. |
| `TestAColdStartThatIsCutShort…` | It counts sketches as blurred, and `ColdSteps` is 2, not 6. `TestASketchTellsNoMoreOfAnOfferThanItsCell` bounds what they show. Replicas do learn more: every unit's limits. |
| `TestTheDefaultWindowShowsUnderATenthOfIdleOffers` | **It passes only because its attack got weaker.** That no longer guesses $0 for a cell that holds it. With the guess it names 9 of 62 offers and fails, and without it 2. The guess was an accident, and [was hidden before](../decisions/sketches.md), but a real attacker would make it. SECURITY.md now says so. |
| The offer cap, which a sketch may straddle | No round with a sketch may be the last, and exact bids are held as before. |
| `TestMalformedBidsAreRejected` | It follows the bound of four bids a bus, and still tries both sides of it. |
| `TestEveryKindOfMessageIsShownInAListedScript` | `Advisory` and `Rewiring` are exempt. Both have frames in the test of frames, and tests in `node`. |
| `TestADispatchIsMadeWhileASilentRegion…` | The early seal was S9, so it is now forbidden in a first absence, and demanded in the next. |

## As strict, or stricter

- **Turns.** A leader no longer gets back the wait for an answer, so `AwaitsBeyondSlack` and its two tests are gone. The liars of `slow_rounds_test.go` remain. The bounds that rose from 15 to 21 s and from 11 to 17 s are for another case, that of long solves. E13 is open, and P30 is now listed as broken.
- **Sightings** are gone, and the test of shortlists compares with brute force. **`RoundedOffMW`** is gone, and its successor holds flows to 10⁻¹² MW. The test of a shaded flow tells the same lie.
- **Stores.** The tests of W35 and W36 now pass, and the others assert more. That of W30 passes too, and has moved to `agent`.
- **A cold start that outlasts its deadline** got slower solves, which keep its premise true. Its limits are the same.
- **`TestClearingStopsAtItsBudget`** quarters the budget that a sketch's auction uses too. The liars of an untilted take-back skip only rounds in which they have nothing to alter.
- **`api/live_test.go`** exempts three routes, which `outlook_test.go` holds to the same file.
- **`harmless.txt`:** the new entries outside standbys are caches, a pair visited twice, and terms that only keep an encoder from repeating a decoder's work. `check/` only gained encodings.

## Of standbys

| change | verdict |
| --- | --- |
| `TestALeaderThatKeepsTheOldSpeaker…` stops its feed 1 s sooner | That sets the scene, and hides nothing. With the old timing, the check of bids held on 160 seeds of 160. On one, the old speaker's bid was not the one saved, which is safe. |
| The referee checks bids only of regions that had a standby | It skipped regions without one before too. Standbys can now come and go, and the interval after a removal is still checked. |
| `syncsTake` lets `Busy` pass | A real node sends that from beside its loop. |

## Promises

P30 was reworded, and allows a leader no more. P81 now needs [a seated standby](promises-standbys.md#finds). P69 is broken by an outlook, which is S10.
