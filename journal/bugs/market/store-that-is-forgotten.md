# A store is forgotten

Both are open. Both showed on real processes, in [an outside check](../../reviews/promises-format-5.md).

## Once it is not declared: W35

**How it showed.** An empty store changed hands. Its new owner was told that the region would sit out until the unit had an offer with limits, and gave just that.
The store was then dispatched at 60 MW in every interval, with no `mwh`. Three intervals later `warnings` was empty. A store whose row is trimmed from `stores.csv` runs on likewise, but there a warning of the edit stays.

**Cause.** Only inputs make a store. The dispatch in force shows that the unit was one, so the agent warns. But the next dispatch has no `mwh`, and then nothing remembers.

**Why it is not mended.** The figure follows from the inputs, and is wrong for the battery. To idle the unit for good, each dispatch must carry on an `mwh` for a unit that has no `stores` entry, which exports and reruns must then accept.
An operator would also need an input that ends a store, since leaving its row out is now the only way.

**Test.** `TestAnEmptyStoreGivesNothingThoughItsNewOwnerHasNotDeclaredIt` is expected to fail.

## In an undispatched region: W36

**How it showed.** A region was absent when an amendment retired another of its units. Back again, its store had no `mwh` and idled, with a lasting warning. By the last dispatch that covered it, it held 0.62 MWh.

**Cause.** An agent takes its stores from the dispatch in force, and an undispatched region's part has no generators.

**Why it is not mended.** The agent would have to fetch an older part, with proof that it is the last that covered it, and so would a rerun. It takes an absence as well as an amendment, the store is never overdrawn, and one reading ends it.

**Test.** `TestAStoreKeepsItsEnergyThoughItsRegionWasUndispatched` is expected to fail.
