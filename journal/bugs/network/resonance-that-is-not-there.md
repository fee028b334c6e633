# A region is left out for a resonance that is not there (open)

**How it showed.** PGLib's `case240_pserc` is refused in five regions, since "1 MW would drive over 1000 MW". The true most is 7.3 MW. Two lines of x = 0.1 and a capacitor of -0.05001 at one inner bus are enough.

**Found by.** A test of public grids, with the released program.

**Cause.** `power/model/market/magnification.go` measures the links of a Ward equivalent as if they were branches. They are vast, and cancel, when the region's interior alone is nearly singular.

**Cure.** None has been tried.

**Test.** `TestARegionWhoseCapacitorMagnifiesNoFlowIsDispatched`, which is expected to fail.
