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

In format 3 only the briefs are left, and `TestTheSumAllowsForLongBriefs` is expected to fail. A reader can say that it holds no lines, so shorter briefs do not remove that term.
We played ten runs in which the hostile agent was the reader of 540 outages, with a restart, a slow region, and another cut off after 23 to 44 s. All were saved, in 36 to 46 s. Two cures were weighed, and not built:

- Hurrying at 14.45 s under N-1. A cold start with everything on two cores takes 10.2 s. By arithmetic, 10,000 buses with five replicas would no longer fit 60 s, and without a large region the rounds would end within one leader's share.
- Applying the last wait once a brief has been given time. That would cut an honest region's patience, against a refusal that no run has shown.

**Test.** `TestTheSumAllowsForWestmarksCentralSolveUnderContingencies`, which now passes. It is arithmetic.

**Cost.** None yet.
