# A region that had been undispatched came back with no ramp limits

**How it showed.** Every unit could move by 5 MW an interval. An agent was down for two intervals, in which the others put an interface on one of its ties. On its return a unit went from 173.6 MW to 143.6.
After a merger, an agent that was restarted one interval late had its own unit sent from 142.4 MW to 280.3.

**Found by.** A tester, on real processes.

**Cause.** The amendment lets the region's stand-in lapse, so one dispatch lists it as [undispatched](../../../docs/absence.md#undispatched-regions), with no outputs. A unit started only from its telemetry or from the outputs of the dispatch in force.
The same befell a unit that changed hands while its new owner was absent.

**Fix.** An absent region's part now carries [the last set points](../../../docs/absence.md#the-set-points-of-an-absent-region) that its outputs lack, as its `starts`, until it is back. The seal covers them, and auditors work them out
from the last dispatch, so no leader can choose one. They are in the ledger, so the agent needs no disk of its own for them.

We had held that no cure was possible, because the market's rules say that a unit with no output in the dispatch in force has no ramp limit, and name an undispatched region as such a case. That was a misreading.
Those rules call a region undispatched only if *no saved dispatch has covered it*, and the outside judge goes by just that. Any other absent region keeps its last outputs, and ramps from them when it returns. To let a stand-in lapse is our own addition,
for amendments, and should not have taken the set points with it. A region that no dispatch has covered still has no starts.

The set point may be old, as any held region's may. Telemetry overrides it.

Three other cures lost. A copy on the agent's disk is lost with that disk, and is wrong if the agent missed its last dispatch. To have the region sit out until it has telemetry would stop it from returning by itself.
To let no stand-in lapse would let one party stop the pool.

**Test.** `TestARampWindowDoesNotWidenAfterItsRegionWasUndispatched` and the two after it, and `TestNoLeaderCanChooseWhereAnUndispatchedRegionsGeneratorsStart`. The simulator's referee now holds every unit to its last set point, which it finds from the outputs alone.

**Cost.** A region in a dispatch may have the new field `starts`, in format 2, and a verifier must hash it. Only a pool with ramp limits has any, and only after such an amendment. In that one interval an auditor is also sent the outputs that they come from.
A region that an earlier build has already left undispatched has no starts.
