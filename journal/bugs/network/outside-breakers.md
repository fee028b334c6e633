# Breakers side by side in an outside network counted as one

**How it showed.** On six buses, a loop of branches with no reactance ran through the pool and an outside network, where four of them lay side by side. With `--outside`, a tie rated at 20 MW truly carried 24.6, under hard limits. Another grid cost $2,600 an hour in place of $2,400.

**Found by.** A tester, on real processes.

**Cause.** The equivalent of the four was four times as stiff as a breaker. No branch may be stiffer than one, so it was cut to that in silence, and the loop divided its flow wrongly.

**Fix.** Such a link is written as several equal equivalents side by side, up to 1,000.

**Test.** `TestBreakersSideBySideOutsideThePoolAreAsStiffAsAllOfThem`.

**Cost.** `pool cut` writes more ties for such a case. A pool that was cut by an earlier build keeps the old equivalent until its members are cut and enrolled again.
