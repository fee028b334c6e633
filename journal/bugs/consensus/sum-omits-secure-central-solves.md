# The sum of the time limits does not hold for a large pool under N-1

**How it showed.** By reading. The sum allows 0.75 s for each of eight central solves and checks, and Westmark's honest one [takes 2.4 s under
N-1](../../decisions/central-solve.md). Nor does it count the 5 s that an agent may be given to read long briefs,
or the one allowed delay that it can gain by staying a round behind. We know no run that fails for it: six with a hostile agent, a
fault and a slow region were saved in 26 to 44 s.

**Found by.** The review of 582b9f50.

**Cause.** The sum was worked out before the market had contingencies.

**Fix.** Still open. We worked it out with both. It comes to 50.5 s from the moment that the pool hurries, and 61 s with long audits.
So the pool would have to hurry within 4 s, which takes from honest regions the time that they need. To fit, a witness would have to solve
alongside its leader and not after it, and a solve would have to be kept across an agent's restart.

**Test.** `TestTheSumAllowsForWestmarksCentralSolveUnderContingencies`, which now passes. It is arithmetic.

**Cost.** None yet.
