# A standby sat out after a burst of requests

**How it showed.** Twelve plans were on their way when an interval opened, and were confirmed. A load behind them was bid, and never confirmed. The standby that took over said that inputs were lost.

**Found by.** A test that checked a record of requests against the promises, on real processes.

**Cause.** A bid's [salt vouches](../../decisions/bids-and-losses.md) for the count of changes that were confirmed at its opening. Only eight counts were tried, from the vault's downwards.

**Fix.** The commitment [states the count](../../decisions/bids-and-losses.md#telling-a-loss), with enough bits for the changes on their way.

**Test.** `TestAStandbyGoesOnHoweverManyChangesArrivedAfterTheOpening`.

**Cost.** That reaches 32,767 changes: `TestAStandbyGoesOnAfterABurstOfThousands`. A vault that has taken no write for a whole era is not judged, and its region sits out.
