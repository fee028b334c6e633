# A workload with coordinates could not be read with a region outside the pool

**How it showed.** `tieline drill --outside 5` on a workload from `tieline synth` stopped with "coordinates.csv:10: the case has no bus 9".

**Found by.** A developer, while mending another bug.

**Cause.** The coordinates were read after the outside buses had been taken out of the case.

**Fix.** They are now read first, and those of the buses that are taken out go with them.

**Test.** `TestCoordinatesOfBusesOutsideThePoolAreLeftOut`.

**Cost.** None.
