# A region can tune its line so that a neighbour is left out when it next switches

**How it showed.** On a loop with a series capacitor, one region changed a reactance, which left every factor small. Its neighbour then opened one of two circuits, the loop resonated, and the neighbour was left out.

**Found by.** The review of 582b9f50.

**Cause.** Nothing can be solved on a network in which 1 MW drives over 1,000 round a loop, so the region whose switching brought that about is left out.

**Fix.** Still open where no pledge bounds the capacitor. At exact resonance it is [a limit](../../../SECURITY.md#what-does-not-hold). No rule of blame can cure it: a region that tunes and an honest neighbour that then switches sign the same messages as an honest region that switches and a neighbour that then tunes. A [higher bound](honest-region-that-resonates.md) passes this test, whose factor is 6,001, but cures nothing:
the liar need only tune to more digits, and at exact resonance the grid has no power flow at all. To leave the liar out is no help either, since its stand-in has the tuned line.

What remains is to take only networks in which every tie's reactance is positive and every equivalent is positive definite, with a margin. No switching elsewhere could then make a loop resonate. But it would refuse this test's pool
in its first, honest interval, and every pool whose border runs between a capacitor and its line, which are dispatched correctly today. So we have not built it.

**Format 4** keeps such a network out, by [the bound on compensation](../../decisions/compensation-bound.md). The bug stays where the members have allowed more.

**Test.** `TestARegionWhoseSwitchingLeavesNoPowerFlowIsHeldOnlyWhileThatLasts` in `internal/lab/sim`.
The argument holds only at or very near resonance. At 6,001 a right dispatch exists, so that much is an open bug: `TestALineThatIsTunedOnlyNearResonanceHasNoNeighbourLeftOut` is expected to fail.

**Cost.** None yet.

## The details, in format 3

- **Why nothing cures it.** At exact resonance there is no power flow, so some region must be held at its last network. The tuner's has the tuned line, which leaves the neighbour's.
  And both sign the same messages as if the first change were honest and the second tuned. To rule it out beforehand would [refuse pools that are dispatched rightly today](line-tuned-to-a-neighbours-switching.md).
- **The bound in dollars.** The interval is saved and shows the region as absent, so its flows are those of the network before the switching. The region is back once either of the two changes its line.
  Until then each MW that it would have moved costs at most the gap between the shortage and surplus prices, $6,000 an hour by default, plus the cap on any overload that this leaves. See `TestARegionWhoseSwitchingLeavesNoPowerFlowIsHeldOnlyWhileThatLasts`.
