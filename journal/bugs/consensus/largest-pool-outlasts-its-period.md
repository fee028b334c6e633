# The time limits of the largest supported pool add up to more than a period

**How it showed.** By arithmetic. Under N-1, 100,000 buses in 5,000 regions need a deadline of 329 s, and none can be longer than the period of 300 s. So a hostile agent, a fault and a slow region might have an interval refused. We have not played such a pool.

**Found by.** The developer who [timed the central solve among thousands of regions](../../decisions/thousands-of-regions.md#the-central-solve).

**Cause.** The sum has four central solves of 37 s. Of each, 11.5 s is for the copies' surveys, which solve on the whole skeleton if that has a series capacitor.

**Fix.** Still open. Those surveys would have to get cheaper, or the pool hurry sooner. A longer period avoids it.

A leader's share [no longer grows with the solves](../../decisions/keeping-a-turn.md#the-sum), so that pool now needs 258 s. But a pool may now have 200,000 buses, which need 600 s in 5,000 regions. The surveys have not been tried.

**Test.** `TestTheSumFitsAPeriodAtTheLargestSupportedSize` is expected to fail.
