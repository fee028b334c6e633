# A standby sat out after a burst of requests

**How it showed.** Twelve plans were on their way when an interval opened, and were confirmed. A load behind them was bid, and never confirmed. The standby that took over said that inputs were lost.

**Found by.** A test that checked a record of requests against the promises, on real processes.

**Cause.** A bid's [salt vouches](../../decisions/bids-and-losses.md) for the count of changes that were confirmed at its opening. Only eight counts were tried, from the vault's downwards.

**Fix.** The vault says how many changes were on their way when its last was made. All those counts are tried.

**Test.** `TestAStandbyGoesOnHoweverManyChangesArrivedAfterTheOpening`.

**Cost.** If the folder is lost too, an old vault that ends in a burst of n changes passes by chance n times in 65,536. No more than 4,096 are tried.
