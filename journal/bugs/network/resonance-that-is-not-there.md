# A region is left out for a resonance that is not there

**How it showed.** PGLib's `case240_pserc` is refused in five regions, since "1 MW would drive over 1000 MW". The true most is 7.3 MW. Two lines of x = 0.1 and a capacitor of -0.05001 at one inner bus are enough.

**Found by.** A test of public grids, with the released program.

**Cause.** `power/model/market/magnification.go` measures the links of a Ward equivalent as if they were branches. They are vast, and cancel, when the region's interior alone is nearly singular.

**Fix.** Under format 4 a link counts for no more than what enters its region at the busiest boundary bus, plus what that drives through the region's capacitors.
`case240_pserc` then has the same cost in each of 1 to 240 regions, and so it has with N-1.

**Test.** `TestARegionWhoseCapacitorMagnifiesNoFlowIsDispatched`.

**Cost.** Up to twenty more solves when a network with a capacitor changes. A loop among one region's own boundary buses is found by the gain that it states, like any other loop inside it.
