# An honest region whose capacitor all but cancels a loop is left out

**How it showed.** Seed 14033879 of the simulator's mixed faults with drawn limits leaves region 7 out of its first interval, though nobody lies.

**Cause.** That region's series capacitor magnifies flows over 1,000 times. The rule against resonance goes by that figure alone, so it treats a network that came about by chance like one that was tuned.

**Fix.** Still open, and not yet tried.

**Test.** `TestAnHonestRegionWhoseCapacitorAllButCancelsALoopIsDispatched` is expected to fail.

**Cost.** None yet.
