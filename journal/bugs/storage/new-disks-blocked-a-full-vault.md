# Replicas with new disks could make no room in a vault

**How it showed.** A region's oldest entries were giving way. Two replicas got new disks, and soon even a trip got 503.

**Found by.** A test of an aged pool, on real processes with a shifted clock.

**Cause.** A replica knew an entry's age only from its own milestones, and a new disk has none.

**Fix.** It makes them from the times in the entries that it has fetched: see [the decision](../../decisions/quota.md).

**Test.** `TestASteadyFeedRunsForEverThoughReplicasGetNewDisks` and `TestAThiefCannotMakeTheOperatorsLastEntryLookOldToANewDisk`.

**Cost.** A new disk relies on the agent's clock for the past that it fetches.
