# Tests changed for named contingencies, and for publishing reserves

Nobody else has checked these yet.

`TestTablesHaveTheRightSignsAndLabels` expects the new last column, which is empty. The references in `gridtest` and in `explain`'s tests gained named contingencies.

`named.txtar` expected `gens` to be refused, and now expects an amendment. The references in `gridtest`, the referee and `explain`'s tests gained the pickup, and read `AllPrices`.
`BusyBuses` no longer takes a held shortage for a unit, which showed only once a unit at the same bus could be lost.

Three tests in `tables` expect the new last columns of `setpoints` and `regions`. The fuzz test of `document`'s lists has an own price, and compares by value.
