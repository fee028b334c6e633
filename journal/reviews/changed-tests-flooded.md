# Tests that changed with flooded regions

[A conceded outage now keeps its pairs](../decisions/magnified-outages.md#only-where-the-flood-is) outside the flooded regions. No second reader has checked these yet.

| test | change |
| --- | --- |
| `TestOneRegionCannotLeaveManyOfAPlainNeighboursOutagesUnchecked` | It demanded a count of at most one, which would be false while the liar's lines are not held. On the same data, `TestARegionThatFloodsItsOwnLinesLeavesItsNeighboursGuarded` demands the optimum with all the neighbour's pairs, whether that is present or absent. What stays open has a test of its own. |
| Those that use `concedes` | They demanded the optimum without the outage. They now demand it with that outage's pairs on every branch that is not flooded. |
| Those that use `excusedByAll` | The replicas set both marks. A proof must now convict if either is missing. |
| `TestOnlyACentralSolveExcusesARegion` | It tries each mark. |

## Once floods were listed

[Nothing is excused or counted now.](../decisions/magnified-outages.md#listed-and-not-counted) [A second reader has checked these](attack-market-cures.md#the-changed-tests).

| test | change |
| --- | --- |
| Those that used `concedes`, and the simulator's referee | They demand the optimum with every pair but those above 10 on the one flooded region's lines, the true counts, and a full and true list, by the judge's own power flows. |
| `TestOneRegionCannotHaveAPlainNeighboursLinesFlooded` | Same data and demand. It passes, and is now judged too. |
| `TestAMagnifiedOutageThatStallsTheCentralSolveIsAllThatIsConceded` | Its data no longer stall, which `TestAMagnifiedOutageWhosePricesAreOrdinaryStallsNoCentralSolve` now demands. It has a flow that no unit can undo, and must stall at every factor. Line 5's rating is raised: at its cap and a factor of 90,000, prices of 10⁸ differed from the judge's by $0.35, and we did not find whose rounding that is. |
| `TestAMagnifiedOutageThatFloodsTheCentralSolveIsConceded` | It demanded a count of one unchecked. It demands one checked, and over 4,000 lines listed. |
| `TestTwoRegionsAreExcusedIfOneIsNotEnough` | Its solve no longer stalls, if it ever did: its counts follow from the factor alone. `TestARegionThatTwoRegionsOutagesFloodListsTheWorseOfThem` adds a phase shifter, demands the stall, and is judged. |
| Those that used `excusedByAll` | They set the one mark that is left, and are judged. A factor of 11 must be listed, where it was counted. |
| `TestAuditorsRefuseToConcedeAnOutageThatItsRegionCountsAsChecked` | Gone with the mark. `TestNoAgentSealsAFloodThatIsMisstated` and the two after it take its place. |
| `TestOnlyAnUnguardedRegionListsOverloadsWithoutAPrice` | A listing may have them though guarded. Boundary values that are not flooded still may not, and `TestEveryReaderTakesAnOverloadWithNoPriceOnlyOnAGuardedRegionsOwnBranch` has the readers' rule. |
| `TestARowThatWasSavedEarlierCannotHaveAnHonestRegionLeftOut` | Its second interval no longer stalls, and must now keep every pair. A third must stall. |
| `TestARegionThatFloodsItsOwnLinesLeavesItsNeighboursGuarded` | Its data no longer flood anyone, which it now demands. With a larger phase shift it demands all that it did. |

Line 5's rating of 50 MW is back, at a factor of 90,000, in `TestALineAtItsCapAfterAMagnifiedOutageIsPricedToTheCent`. It passes. Both the solver's large factors and the judge's arithmetic have changed since, so we cannot say whose the $0.35 was.
