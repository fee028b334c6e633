# The referee's checks of cuts and rulings

A second reading of five commits. Each fault was planted in the product, and judged by the referee before and after the change.

## Whether cuts were needed: c4b1de1c and 96ad4a6b

The old check was wrong in seed 560 of `TestMixedFaultsBreakNoPromise`. The cut there is 3.2980 MW with a room of 10 W, 3.3255 with the product's 1 kW, and 3.3533 with 2 kW.
So the room alone makes the 27 kW, and the product keeps its [rule](../../docs/model.md#cuts). That costs about $120/h at the cut's price. c4b1de1c alone still failed the seed.

The new check is looser in one way, which is shown in the last row.

| planted | where | cuts that the old check failed | of those, the new one |
| --- | --- | --- | --- |
| Cuts 0.2 MW too large, and 0.1 MW | `sim/cuts_test.go` | 13 each | 13 each |
| A room of 0.2 MW | the same | 12 | 12 |
| Cuts 0.05, 0.1 and 0.2 MW too large; a room of 2 and 5 kW | seed 560 | all 5 | all 5 |
| Cuts 0.2 MW too large | seeds 0 to 599 | 8 | 7 |

It misses seed 368, where 0.95 MW moves between two units, and the room is worth $11/h. The check credits a spared cut with only a fifth of its price, so it allows five times the room's worth: 0.28 MW there.
A second question, at a rate of 0.4 and a saving of 0.4, catches that one, and passes seeds 368 and 560 with no fault planted. The referee asks both.

In those 600 seeds, 16 more verdicts passed under both checks. They were not examined.

## The others

| change | verdict | planted |
| --- | --- | --- |
| `mayBeCut`, 3ed72431 and f33575ce | Stricter. It allows no cut that it did not allow before. The second commit only mends a type. | Signed loads were cut for a member's shortage, beside a hard limit that plays no part. The old referee passed that, and the new one fails it. |
| The price of a signed cut, 3ed72431 | Stricter, since a dearer cut is more easily called needless. | The product left out the added price, and cut 168 MW where 10 would do. The old referee passed that, and the new one fails it. |
| `checkRuled`, 0da04d9a | The old one demanded the bug. The new one is as exact, and the same while a holder is present. | It fails five faults: absent holders' dates ignored, which the old one passed; the oldest deciding; absent holders counted as present; no bound on a lone figure; 90% of the schedule. |

These were only read, and are as strict as before: `FuzzThePythonVerifierAgreesOnEveryField`, `lost_awards_test.go`, `csvfile_test.go`, the helper `enrolFrom`,
and the coordinator's `absurd_test.go`, `near_resonance_test.go` and `sabotage_test.go`. [Another reading](changed-tests-rig.md) covers 7719a170.

## Names

All 3,705 tests, fuzz targets, examples and benchmarks of 34f9fe48 are in the same folders at 9f1e8d6c, which has 3,810.

## A held island: fde95362

`TestAHeldIslandIsShortOnceItsLinkFromTheOutsideTrips` looked for 10 MW among the region's shortages. It now demands just those 10 MW, at their bus, among its curtailments, which a dispatch publishes as held shortages. By reading, that is as strict.
