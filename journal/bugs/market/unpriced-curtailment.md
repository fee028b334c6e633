# Auditors passed a curtailment for which the pool has no price

**How it showed.** By reading. With most replicas lying, agents would seal a dispatch that curtails a held export in a pool without `surplus_price`, or a held import in one without `shortage_price`. Every reader would then reject it.

**Found by.** The review of 582b9f50.

**Cause.** Only witnesses and readers compared curtailments with the pool's prices.

**Fix.** Whoever audits an absent region does so too (`Inclusion.CheckOverloads`).

**Test.** `TestNoHeldExchangeGivesWayWithoutAPrice`.

**Cost.** None.
