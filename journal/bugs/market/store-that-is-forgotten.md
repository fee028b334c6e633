# A store is forgotten

Both showed on real processes, in [an outside check](../../reviews/promises-format-5.md).

## Once it is not declared (W35)

**How it showed.** An empty store changed hands. Its new owner was told that the region would sit out until the unit had an offer with limits, and gave just that.
The store was then dispatched at 60 MW in every interval, with no `mwh`. Three intervals later `warnings` was empty. A store whose row is trimmed from `stores.csv` runs on likewise, but there a warning of the edit stays.

**Cause.** Only inputs make a store. The dispatch in force shows that the unit was one, so the agent warns. But the next dispatch has no `mwh`, and then nothing remembers.

**Fix.** A unit that has an `mwh` in the dispatch in force stays a store. With no inputs, or with inputs that are at odds, it idles and carries that `mwh` on, so the warning lasts.
Its bounds and efficiencies are then unknown, so it is debited with what its last set point gave, and credited with nothing. An export takes such an `mwh` only at 0 MW.

An entry of `stores` whose four figures are 0 ends a store. That was an error before, and needs no new column or encoding. A workload still refuses it.

**What it costs.** A former owner can give a plain unit a false `mwh` before it hands that over. The unit then idles, with a warning, until its new owner ends the store.
A store that never had an energy, or that was retired and is back, is in no dispatch as one, and needs its inputs.

**Tests.** `TestAnEmptyStoreGivesNothingThoughItsNewOwnerHasNotDeclaredIt`, `TestAStoreThatIsNotDeclaredIdlesAndKeepsItsEnergyUntilAnInputEndsIt`, `TestOnlyFourFiguresOfZeroEndAStore`.

## In an undispatched region (W36)

**How it showed.** A region was absent when an amendment retired another of its units. Back again, its store had no `mwh` and idled, with a lasting warning. By the last dispatch that covered it, it held 0.62 MWh.

**Cause.** An agent takes its stores from the dispatch in force, and an undispatched region's part has no generators.

**Fix.** A part already carries the last set points of such generators, as its starts. A store's start now has its `mwh` too, and the interval that last covered it. The auditors check those as they check the starts.
That also mends a store that passes to a region which is away: its energy was lost in the same way. To fetch an older part would have needed a proof that it was the last.

**Tests.** `TestAStoreKeepsItsEnergyThoughItsRegionWasUndispatched`, `TestAStoresEnergyGoesWithItsStartAndNoLeaderCanChangeIt`.
