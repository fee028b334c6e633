# One capacitor magnifies an island's last watts in two stages

**Mended since,** by [the take-back](../../decisions/take-back.md): the watts are no longer published, and nothing is rounded. The rest of this entry is from before that.

**How it showed.** With every region present and nothing listed, a tie rated at 200 MW was up to 0.32 MW over after an outage that was published as checked, and in another grid 0.03 MW over its normal rating. That is with the first bus as the slack bus.
With a unit at the capacitor's bus, its rounding alone put the tie 0.012 MW over by our own slack bus too. Commit 8ea4c56f gives the same figures.

**Found by.** A tester, on real processes.

**Cause.** A bus lies between a line and its capacitor. With the boundary held, 1 MW there reaches the boundary as 90 MW each way, and a region withholds an ordinary round only above 100. A tie then carries 90 of each MW that is sent between boundary buses, where 100 is allowed, or 900 after an outage, where 1,000 is.
Nobody multiplies the two. The interval ends in an ordinary round, so [the central solve's check](../market/imbalance-on-pairs-and-interfaces.md) never runs.

**Fix.** Still open. We built a cure, and did not keep it. It bounded both stages in an ordinary round: a region withheld if its capacitors added over 200 W on the way to its boundary, and the second stage was held to 15.
Any other interval ended in the central solve, which left the capacitor's owner out if the watts would break a limit. A tester then drew 201 pools with two stages, and played each with and without it.

| | right | wrong | a region left out | refused | not judged |
| --- | --- | --- | --- | --- | --- |
| as it is | 163 | 20 | 2 | 4 | 12 |
| with the cure | 148 | 4 | 5 | 38 | 6 |

None of the 20 became right: they became pools that never start. The 4 are right without the cure. The reason is that a region which is left out is held, with five times the imbalance and a stand-in that hides the first stage.
So where a neighbour closed the loop in a running pool, the cure made the overload five times as large, up to 0.93 MW. It also let one region have an honest neighbour with an ordinary 70% capacitor left out, or stop a new pool.

A whole cure must remove the watts, or carry the first stage in the stand-in. The second needs a new encoding, which we have not built.

**Test.** `TestACapacitorThatMagnifiesInTwoStagesOverloadsNoTie` in `internal/power/coordinator` is expected to fail.

**Cost.** None, since nothing is fixed.
