# A central solve failed on a line's faded terms, and blamed an honest region

**How it showed.** At 70,000 buses in 40 regions, one of them a giant, the first interval's rounds ran out of time. The central solve then failed its own check, and the interval was refused.
With more time the solve named a region that had done nothing. e9d505af does the same.

**Found by.** A timed drill of that pool, on a new seed.

**Cause.** A line's terms leave out those under 1e-14 of its weight, which is up to 1e-9 MW a radian. The border's check reads the terms, but the central solve works on the whole network.
A shadow price of thousands of dollars made the difference 3.5e-6 at a weak boundary bus, where 5e-7 is allowed. Working the prices out afresh only moved that onto a marginal unit. So did tethers of four other weights.

**Fix.** The solve already corrects a large stand-in's slips. It now corrects the pulls of a present region of 500 buses or more, for the lines that have a price. Flows are left alone, since a present region checks those on its own network.
A smaller cut-off cures it too, but changes the bits of signed stand-ins.

**Test.** `TestACentralSolveAllowsForTermsThatHaveFadedAway` in `internal/power/solver/coordinator`.

**Still open (R32).** A smaller region is not corrected. It needs a ladder of some 27 rungs between a short, full line and a weak boundary bus, which no drill has shown.
Correcting every region should cure that, but changes the last digits of every central solve, and has not been through the long tests.
