# An enrolled stand-in gives way before a limit does

An [enrolled stand-in](enrolled-stand-ins.md) guesses equal shares for its units. Where that overloaded a line, a pool with hard limits refused every interval, and any other listed an overload that no real flow had.
A liar could enrol any load or loop flow, and that was served before the members' own.

## The rule

The pool is first solved with the stand-in whole. If that has no dispatch, or a violation, a second central solve may change the stand-in's injections. A third holds the result, and is the dispatch.
So every check of a held region serves unchanged, and the changes set no price. [model.md](../../docs/model.md#cuts) has the prices of the second solve.
They give an undispatched region about the power over others that it would have if it were present.

The second solve leaves 1 kW under every limit. The third would otherwise have full limits that no offer can move, whose prices could be anything.

| option | why not |
| --- | --- |
| Have `propose` decline a sure overload, or move the outputs at enrolment. | [Both were tried.](../bugs/network/honest-region-that-cannot-be-held.md) Nobody then knows the flows on the ties. |
| Drop the region's own ratings. | Its ties and its neighbours' lines are overloaded too. |
| Make the moves variables of the dispatch itself. | Both methods, the take-back and the auditors would each need them, and a guess would set prices. |
| Let every injection shrink at $100/MWh, with no knowledge of units. | We built this first. It cut real load to hide real overloads: see below. |
| **Move units cheaply, and shed load just before any member's.** | Built. |

GOC 2000 in 40 regions has 3,538 MW of N-1 overloads. With a region undispatched that has only load, and so no guess, cheap cuts dropped up to 1,563 MW of it and listed only 1,871 MW of overloads.
The rule that was built cut nothing in the eight such regions that we tried. The loser differs only in `movesAt`, so no patch is kept.

## Results

Each region was undispatched in turn.

| grid | before | after |
| --- | --- | --- |
| congested GOC 2000, hard limits: refused, of 40 | 12 | 2 |
| the same with penalty prices: with a violation that is no cut | 12 | 3 |
| 600 random grids of 30 buses, hard limits: refused | 202 | 145 |

Every one of those 147 refusals is refused with the region's ties open too, as format 3 has them. The members cannot do without its exports, and nobody can tell it to make any.

## Costs

- Such an interval ends in three central solves, so the regions disclose their data to the replicas. On GOC 2000 it took 0.3 to 0.6 s in one process, against 0.1.
- Under hard limits the rounds first run their course, up to 62 of them from cold, since only the central solve may refuse.
- A unit that is moved is listed as a held surplus at one bus and a held shortage at another, at a price of 0. That publishes up to the whole of such a bus's enrolled injection.
- Auditors see that cuts are within the enrolled capacities, and only witnesses that they were needed. So replicas that all lie can choose them, though not unlisted.

## The referee

A region's exchange may shrink with each island by itself. The referee once bounded only the sum over all islands. It so failed a right dispatch (seed 820 of `TestRiggedBidsBreakNoPromise`),
in which a region exported to one island and lost 0.42 MW of its import from another. It would also have passed an exchange that grew in one island while another shrank. It now bounds each.

It also took no account of the 1 kW that the second solve leaves under every limit. In seed 560 of `TestMixedFaultsBreakNoPromise`, shadow prices of $75,000 made that worth 27 kW of a cut of 3.3 MW, which it called needless.
With a room of 10 W the cut fell by just that much. A cut now counts as needless if less of it would save more than the room is worth at the dispatch's shadow prices.

## Signed stand-ins

A signed stand-in gives way only after an amendment that may have stranded it. A test on real processes found two that this missed, each of which had every interval refused.

- Under limits that were already hard, the absent region retired a line, or more contingencies were guarded. Those count now: `TestAnAbsentRegionThatRetiresALineStopsNoPoolWithHardLimits`. So does any member that joins, leaves or enrols anew, [however far away](../bugs/network/far-amendment-strands-a-held-region.md). An outage does not.
- The region had signed a shortage, whose price the amendment took away. The refit now puts that load back, and what cannot be served is a cut: `TestAHeldShortageStopsNoPoolWhoseLimitsTurnHard`.

It is cut [only for want of any dispatch](../bugs/network/amendment-cut-a-signed-load.md), and then at a price above a firm loop flow's. To let it give way only where every limit is hard would be simpler, but a pool with some hard limits would be refused again.
