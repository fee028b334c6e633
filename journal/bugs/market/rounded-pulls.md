# Rounding in a region's own prices had a feasible interval refused

**How it showed.** With nobody dishonest and every penalty price set, 3 of 20,000 random workloads had an interval refused: "generator 9 does not run exactly as its price asks". So did 5 of 60 small
grids in which a short line binds behind a long feeder.

**Found by.** The review of 582b9f50.

**Cause.** A priced line of 0.001 per unit pulls on the prices at its two ends by amounts near 10⁹, which cancel. Those were kept to 32 digits only for still stiffer lines. A weak line nearby
magnified what rounding left, until the region failed its own exact check, in the rounds and in the central solve alike.

**Fix.** The pulls always have 32 digits (`Network.sources`), which removes a special case.

**Test.** `TestAPricedShortLineBeyondLongOnesCostsNoDispatch` and `TestAPoolIsDispatchedWhenAShortLineBindsBehindALongFeeder`.

**Cost.** None that we could measure. The public workloads take the same rounds.
