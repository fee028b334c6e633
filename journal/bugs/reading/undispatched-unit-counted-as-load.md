# A price's explanation counted an undispatched region's unit as a negative load

**How it showed.** With losses on, and a named contingency that loses a late founder's unit, every bus's price of $40 had an `island` part of $4.98, and as much `unexplained`. No price or payment was wrong.

**Found by.** A random test of the market, on real processes.

**Cause.** A bus's load is worked out from its injection and the listed outputs. An undispatched region lists none, so the unit's own node had a negative load, at no price.

**Fix.** Such a node has no load.

**Test.** `TestAUnitThatMayBeLostIsNoLoadThoughItsRegionListsNoUnits`.

**Cost.** None.
