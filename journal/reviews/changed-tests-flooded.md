# Tests that changed with flooded regions

[A conceded outage now keeps its pairs](../decisions/magnified-outages.md#only-where-the-flood-is) outside the flooded regions. No second reader has checked these yet.

| test | change |
| --- | --- |
| `TestOneRegionCannotLeaveManyOfAPlainNeighboursOutagesUnchecked` | It demanded a count of at most one, which would be false while the liar's lines are not held. On the same data, `TestARegionThatFloodsItsOwnLinesLeavesItsNeighboursGuarded` demands the optimum with all the neighbour's pairs, whether that is present or absent. What stays open has a test of its own. |
| Those that use `concedes` | They demanded the optimum without the outage. They now demand it with that outage's pairs on every branch that is not flooded. |
| Those that use `excusedByAll` | The replicas set both marks. A proof must now convict if either is missing. |
| `TestOnlyACentralSolveExcusesARegion` | It tries each mark. |
