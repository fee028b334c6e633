# Old dispatches were shown with today's names

**How it showed.** A region passed to another company, which replaced a unit. `tieline export` then gave last month's output of West's coal unit to Delta's solar farm, and the console's page of an old interval did the same with regions, buses and branches.

**Found by.** The review of 582b9f50.

**Cause.** A dispatch holds only numbers, and both looked those up in the newest roster.

**Fix.** Tables take their names from the roster under which the dispatch was signed. A summary now gives that roster's version, and the console uses it for an interval's page, its map, its violations and its binding limits. A plot of history spans rosters, so its title still has the newest name.

**Test.** `TestOldRowsKeepTheNamesOfTheirOwnTime` in `internal/publish/tables`, and `TestAnOldIntervalsPageKeepsTheNamesOfItsOwnTime` in a real browser.

**Cost.** The API's summaries have one more field, `roster_version`.
