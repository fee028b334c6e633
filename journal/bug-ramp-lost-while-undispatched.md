# A region that had been undispatched came back with no ramp limits

**How it showed.** Every unit could move by 5 MW an interval. An agent was down for two intervals, in which the others put an interface on one of its ties. On its return a unit went from 173.6 MW to 143.6.
After a merger, an agent that was restarted one interval late had its own unit sent from 142.4 MW to 280.3.

**Found by.** A tester, on real processes.

**Cause.** The amendment lets the region's stand-in lapse, so one dispatch lists it as [undispatched](../docs/protocol.md#undispatched-regions), with no outputs. A unit starts only from its telemetry or from the dispatch in force.

**Fix.** Still open, because the rules contradict one another here. P39 says that a window never widens after an absence. The market's definition of a right answer says that a unit with neither telemetry nor a figure in the dispatch in force
has no ramp limit, and names an undispatched region as such a case. With no telemetry, the pool can do one of four things, and each breaks something.

- *Dispatch the units with no limit,* as now. That breaks P39.
- *Start them from the last set point that any dispatch gave.* Wherever that window binds, the dispatch is not the least-cost one that the market defines (P37). It would also be a guess: the pool has since counted the region's ties as open and given it no set points, perhaps for weeks.
- *Have the region sit out until each such unit has telemetry.* That keeps both, but the region no longer returns by itself (P29). One that never sends telemetry would stay out for good, with its ties counted as open.
- *Let no stand-in lapse, and refuse intervals until the region is back.* Then one party can stop the pool (P19).

We kept the market's rule, which is the one that names this case. The judge does not settle it, since its workloads have no amendments. An operator avoids the jump by sending telemetry with the region's first inputs, or by restarting
its agent on the new file before the amendment.

**Test.** `TestARampWindowDoesNotWidenAfterItsRegionWasUndispatched` is expected to fail.

**Cost.** None so far.
