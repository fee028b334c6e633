# The 25 wrong figures, losses and leaks of e9d505af

A check of e9d505af found 25 known issues that need no liar. Each was to be fixed, or to have a real attempt that failed. An attempt is real if it was built and run.
Twelve went with [permanent numbers](../decisions/inputs-by-permanent-numbers.md), but for what W4 still lists. L5 is [the standbys'](../decisions/standbys.md), and W17 cannot be checked. These are the other eleven.

| bug | state | what was built, and what broke |
| --- | --- | --- |
| L7, W23 | fixed | |
| [L6](../bugs/inputs/restored-file-cancelled-a-plan.md) | fixed for files that state their time | Passing over every older file had a unit of 50 MW make 118. Three other ways were only reasoned. |
| [W2](../bugs/inputs/impossible-telemetry-was-bid.md) | two attempts | Each failed a target workload. |
| [W16](../bugs/network/old-schedule-comes-back.md) | one attempt | A kept ruling lets one holder put 900 MW on another's gateways. Bounded, it is half a cure. |
| [W20](../bugs/network/neighbours-flow-settled.md) | one attempt | Routing by gateway is exact, and gave a liar $2,685/h. |
| [W22](../bugs/market/central-solve-leaves-other-watts.md) | two attempts | They let lying replicas move 0.66 and 1.12 MW. |
| [S3](../bugs/keys/withdrawn-token-returned.md) | one attempt each for agents and replicas | Both lock out honest readers after an ordinary fault. The second misses a whole old folder too. |
| [S5](../decisions/enrolled-stand-ins.md) | one attempt | A clerk that cannot read a stand-in drafts a wrong map of interfaces. |
| [E1](../bugs/inputs/half-a-quota-kept-out-a-trip.md) | one attempt | A vault that keeps all its past stops confirming writes. |
| [E9](../decisions/privacy.md) | one attempt, on the curves only | It hides an eighth to a sixth of the pieces that are shown, and cost a calm interval a round. |

These are like them, but were not among the 25.

| bug | state |
| --- | --- |
| [S4](../bugs/keys/second-copy-ran.md) | One attempt. It left restarted regions out. |
| [W34](../bugs/market/cut-take-back-follows-the-start.md) | One attempt. It leaves 0.5 W of 2.6. |
| [W19](../bugs/network/shortage-put-on-a-loop-flow.md) | A cure was built and passes. That it lets a liar pass the offer cap is only reasoned. |
| [W18](../bugs/network/schedules-that-differ.md), [S2](../bugs/consensus/abandoned-draft.md), [L3](../bugs/inputs/plan-vanished-with-old-vault.md) | What is left of each was only reasoned about. |

## The scripts of earlier bugs

These were run on e47bfc07, on a very busy machine. The four scripts and five cases of e9d505af pass.
Its `upgrade-with-plans` upgrades party by party, which format 5 does not allow, so it cannot tell. The scene `running` of `scripts/check-upgrade` takes its place.

| of the 100 scripts of 55123b86 | |
| --- | --- |
| 77 | They pass as they are. One needs a Python 3.9. |
| 11 | They pass once restated. |
| 11 | Their subject is gone. |
| `year-of-rows-stalls-the-agent` | It fails, as R10 says. The start took 21 s. |

[Eleven are restated](twenty-five/scripts.patch): three for the switch to format 5, two with `--ramp-minutes`, and six with `pool recut`. One of those now finds its link by its ends, as [a second reader](changed-tests-corrections-and-folds.md) asked.

The subject of each of these is gone, as a rule with `takeover`. Its test has the same hazard for a copy of a folder, or for a standby that runs.

| script | test |
| --- | --- |
| `unconfirmed-edit-outranks-confirmed` | `TestAnEditThatNeverReachedTheVaultDoesNotOutrankAConfirmedOne` |
| `unconfirmed-bid-keeps-region-out` | `TestAStandbyGoesOnThoughTheLastBidHadAChangeThatWasNeverConfirmed` |
| `slow-takeover-confirms-sealed-interval` | `TestAStandbyTakesNoInputForAnIntervalThatTheOldSpeakerMayBid` |
| `withdrawn-token-returns` | `TestAWithdrawnTokenDoesNotComeBackWithAnOldFolder`, `TestAFollowerGoesByTheSpeakersTokensAndSettings` |
| `former-file-displaces-enrolled` | `TestNeitherAFormerFileNorASecondDisplacesTheOneThatIsEnrolled` |
| `move-back-bids-a-forgotten-edit` | `TestATakeoverDoesNotBidAnEditThatTheAgentNeverRanOn` |
| `move-back-revives-old-file` | `TestAFollowersFileCountsOnlyIfItCameAfterTheSpeakersLast` |
| `old-copy-runs-after-rotation` | `TestAPlainCopyDoesNotStartBesideTheLiveOne`. A copy that starts while the live one is down is now a plain restart. |
| `standby-keeps-neighbour-down` | `TestAStandbyTakesOverByItselfAndHandsBack`. A copy that has lost the role runs on, so it stops no process. |
| `discarded-file-comes-back` | `TestADiscardedFileCountsOnlyOnceItIsWrittenAgain`. No line gets another number. |
| `accent-in-a-windows-name` | `TestANameIsFoundOrItsEncodingIsBlamed`. Encodings are no longer guessed. |
