# Outages that were not guarded against were published as checked, or as splitting an island

**How it showed.** A dispatch repeated an absent region's last count of checked contingencies, though nothing screens its lines against one another. An outage with a factor of 1,100 was counted with those that split an island, and the command and the console said that it did.

**Found by.** The review of 582b9f50.

**Cause.** There were only two counts. An answer after such an outage cannot be relied on to 0.01 MW, so it has to go unchecked, and we had put it with the bridges.

**Fix.** An absent region's counts are 0. An outage that is no bridge in the graph, and yet is not checked, has a signed count of its own, `singular_contingencies`. The client, the command, the tables, the API's totals and the console show as *unchecked* the sum of those and of all that the absent regions own, and do so for dispatches of format 1 too. A reader works out the absent regions' share from the roster. We could have signed it, but every verifier would then have rejected every partial dispatch under N-1 until it was rewritten.

**Test.** `TestADispatchDoesNotSayThatAnAbsentRegionsOutagesWereChecked` and `TestAnOutageThatSplitsNoIslandIsNotCountedAsOne` in `internal/lab/sim`, `TestAnAbsentRegionsContingenciesAndTheSingularAreUnchecked` in `internal/publish/tables`, and `TestAnAbsentRegionsContingenciesAreShownAsUnchecked` in the console. The referee checks the new count.

**Cost.** It is part of format 2, and changes a document only where an outage is singular. The table `regions` has one more column. The count errs high: it has an absent region's ties, which still hold, and its lines that are out of service.
