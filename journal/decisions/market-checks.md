# Checking the market from its specification

**The problem.** Offer curves, ramp limits and penalty prices change what a right dispatch is. The tests' check of
optimality, the simulator's referee and the outside checker knew none of them. They would have passed a unit that
jumped, and failed a right shortage. They were extended from the market's specification, by someone who did not write
the optimiser's part, and they call none of its mathematics.

## What was chosen

**A shortage is one more generator, and a surplus a negative one.** `gridtest` adds them as units, so the conditions
that it had for outputs cover them unchanged, and so does holding an absent region. The one new condition is for lines:
a shadow price is at most the cap, and just the cap if the line is overloaded. Comparing costs with a second solver
was not tried. Beside a load of 100,000,000 MW the penalty is $500 billion an hour, in which a misplaced megawatt is
lost, while the conditions judge each unit by itself.

**The referee works out ramp windows from what was settled,** and never from what an agent remembers. So an agent that
starts from the wrong place after a restart is caught whatever the cause.

**Markets have random numbers of their own.** Half of the seeds draw one. The other half are what they were, and a
seed with a market keeps its faults. Where a limit is hard, ramps can leave no dispatch for ever, so such a run drops
its ramp rates after the intervals with faults. Otherwise it would never end.

## Is the check itself right?

Of 300 random markets, 259 have both a generator and a branch. The outside judge solved two intervals of each, with
ramp rates and telemetry. `gridtest` accepted all 259 second dispatches, and agreed on their cost and penalty. Then
each second dispatch was replaced by the first. Both rejected the same 127, and both accepted the other 132.

Six bugs were planted in the product, one at a time. The usual run of `internal/lab/sim` caught each.

| planted bug | ramp scenarios that fail, of 5 | the first 10 seeds of mixed faults |
| --- | --- | --- |
| the agent ignores the dispatch in force | 5 | fail |
| it does so only after a refusal | 1 | pass |
| it does so after a refusal or an absence | 2 | pass |
| the dispatch in force wins over telemetry | 1 | fail |
| the area under a slope is too large | 0 | fail |
| a surplus is charged at the shortage price | 0 | fail |

So a few random seeds do not take the place of the scenarios.

## What the first campaigns found

The grids are small and the inputs absurd, and two findings were about the fifteen digits of a published sum.

- A load of -100,000,000 MW at -$1,000 pays more than `load_payment` can hold, which stops at $90 billion an hour
  (6 of the first 300 seeds). That bound was deliberate, but no document had it. The protocol's page now does, and the
  referee holds payments to it.
- A minimum output of 1,000,000 MW with a quadratic cost of 0.26 costs more than `cost` could hold. The region had no
  valid result, so after 51 rounds every region was asked to disclose its data, and the honest one was left out
  (3 of 4,000 runs). A region's cost now stops at the same bound.
- An absurd load made the coordinator send every region its prices in two parts, for precision. An undispatched region
  has no prices, so the witnesses found its second part missing, and named an honest leader.
