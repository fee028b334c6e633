# What a case leaves out is missing, and not zero or 9999

## The problem

A pilot on public cases found four defaults that gave a wrong result with no word. Each read "nobody said" as a figure.

| the file | was read as | seen |
| --- | --- | --- |
| `RATE_C` of 0 | no limit after an outage | Every rated line is so in 14 of MATPOWER's 46 rated cases. ACTIVSg500 showed 343 contingencies checked, with 13 lines over `RATE_A` after one, the worst at 179%. |
| `PB` of −9999, `PT` of 9999 | limits | 38 of 121 public RAW files. A pool sealed +10,000 and −10,000 MW for a load of 1,251. |
| no way to say on or off | limits of 0 | $5,500/h for $4,800/h, since the no-load cost stayed. An offer for a unit that the case had off was dropped: $4,800/h for $1,200/h. |
| a CSV file of no bytes | no changes | `solve` went on without the outages. |

`cmd/tieline/testdata/defaults.txtar` has each with its right value.

## The options

**Ratings.** The fallback could be applied as a case is read, or in each interval. The second would make a `rate_c` of 0 in `ratings.csv` mean something else than it did,
and let a new `rate_a` move a limit that its operator did not name. So it happens once. A region's file that was cut earlier keeps its lack of ratings, which the dispatch's count of watched lines now shows.
A written case says "no limit" with a vast number, since 0 no longer does.

**Placeholders.** We weighed three rules, and built the last.

1. Treat either placeholder as a missing cost, and wait for an offer with limits. That is safe, but stops every feed that gives only curves, as the pilot's did.
2. Apply that to every case. MATPOWER dispatches such limits as they stand, so a case with costs would get another answer than its author's.
3. Only in a case with no costs: the lower limit is 0, and the upper one is the last point of the curve. A unit then runs only where it was offered. With a polynomial and no limits the region waits.

The first point of a curve is not taken for `pmin`, since that would force a unit to run.

**Status.** Limits, cost and status each have their own timeline, so a row may change any one. An agent used to turn away an offer for a unit that was off. It now keeps it, since a desk
may offer ahead of a start. That deleted a check and its two exceptions for old rows. A workload in which such a unit is never on gets a warning.

## What was checked

Three synthetic markets of 300 buses, with eight units put on and off at random over eight intervals, were drilled with ramps and N-1. The judge passed all 24 dispatches.

## Tests that changed

| test | change |
| --- | --- |
| `TestAnOfferForAUnitThatIsOutOfServiceIsTurnedAway` | Now `…IsOffIsKeptUntilAStatusPutsItOn`, which checks the bid itself. |
| `TestTheOldOffersOfARetiredUnitKeepNoLaterInputsOut` | The new offer is taken, and the unit must stay off. |
| `TestAWorkloadsFilesDateAnIntervalInWhichOnlyAnOfferChanges` | The folder keeps the offer of the unit that is off. |
| `TestACaseIsSplitByTheDCModelsRules`, `TestBadMarketFilesNameTheirLine` | The fallback's ratings, and a clearer error. |
