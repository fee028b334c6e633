# Tests changed for named contingencies, and for publishing reserves

`TestTablesHaveTheRightSignsAndLabels` expects the new last column, which is empty. The references in `gridtest` and in `explain`'s tests gained named contingencies.

`named.txtar` expected `gens` to be refused, and now expects an amendment. The references in `gridtest`, the referee and `explain`'s tests gained the pickup, and read `AllPrices`.
`BusyBuses` no longer takes a held shortage for a unit, which showed only once a unit at the same bus could be lost.

Three tests in `tables` expect the new last columns of `setpoints` and `regions`. The fuzz test of `document`'s lists has an own price, and compares by value.

**A second reader's verdict,** from the diffs of 10b1912b, 94615a97 and a8269ffb alone: each is as strict as before. `named.txtar` loses only the refusal of what is now built, and gains that of an unknown generator.
