# The leader's solves on the worst day

## The problem

At `6b98f595` the leader's solves were [the largest part](hard-days.md#where-the-time-goes-now) of every cold and hard interval. On `worst` they took 5 s of a calm one.

We recorded every report of `worst`, `congestion`, `shortage` and `switching` (seed 302145), and replayed the leader alone. Contingency work was 28% of its processor time in a calm interval of `worst`,
and 45% in a storm or a cold start. This entry is about the rest: the auction, the barrier, the take-back and the leader's own check.

The machine was overloaded, and equal runs differed by up to a third. Iterations and steps are exact. *Modelled* seconds are one thread's processor time, with each parallel loop dealt out to eight cores,
turn by turn, and never over 6.4 times as quick. The model gave 8.1 s for an interval of congestion, where quiet cores had [measured](large-clearings.md#together-on-quiet-cores) 7.4 to 8.1.

**The floor** of a round of `worst` is about 0.13 s on eight cores. It has 20 iterations of a barrier, each with 3 × 10⁸ products in its fronts and as many in its responses, at 3 × 10¹⁰ a second on a core, and
seven sparse solves. That is 4 ms each. Ten passes over 250 MB of shift factors add 40 ms, and the dense factors of 530 rows next to nothing.

**Why a calm round costs anything.** Loads move by enough that about 200 offers and limits change sides. With plants, those steps take as long as a barrier. Nothing that is kept from the last interval spares them.

## The causes, and what each cure gains by itself

| cause | cure | before | after |
| --- | --- | --- | --- |
| One monitored breaker kept a whole region from its mesh, and so did every plant. The barrier then read the large region's shift factors seven times in each iteration. | Solves in the mesh have fine parts across breakers. A breaker's flow is read by the symmetry of the equations. Plants and their awards are summed by bus. | the storm's last barrier: 2.4 s, modelled | 1.0 s |
| | | a calm one: 0.87 s | 0.54 s |
| Passes went region by region, so the large one's ran on one core. A loop within a loop got no helpers, since it began while they were busy. | Its bids and lines are cut into runs. Helpers [join an inner loop](../../internal/parallel/crew.go) as they come free. Mismatches are summed region by region, to the same bits. | with the next two, a calm closing round: 1.49 s | 1.12 s |
| The take-back made the same tilted solve twice, and settled rooms for prices that it then dropped. | It makes it once. | 4 solves, and 4 searches for breaches | 3 and 2 |
| With breakers, a closing auction polished and checked a pass that was not yet exact. | It goes straight to the exact pass, as it does without them. | 18 surveys | 13 |
| A barrier cleared both halves of each front, scattered every cell by itself, and waited at the end of each tier. | Fronts list their buses in one order, so cells go in runs. The last child goes on to its parent, and the first solve follows the factor while that is in the cache. | an iteration: 38 ms on `worst`, 23 on `switching` | 30 and 15 |
| A round with 2,600 marginal offers counted as crowded, though it had 2,000 active rows and 32 new bids. | Crowded now means twice as many offers as rows. | a barrier and 60 steps | 40 steps |
| A barrier cannot see watts. Where limits depend on one another it ended between their prices, and the auction took one or two steps for each. | It [eases the last round's brinks](../../internal/power/solver/clearing/brink.go) by 0.1 MW, and so ends on the same side. Twins without a price are parted too. | four late rounds of congestion: 243 steps | about 125 |
| | | five rounds of `worst`: 157 steps | about 125 |

The brinks do nothing for the first round after a change of network, which forgets them. In one of seven markets of `shortage`, the barrier now stalls sooner: 23 iterations and 65 steps, against 33 and 8.

## Together, on quiet cores

    internal/lab/scale -trace WORKLOAD

This is `6b98f595` without and with these changes alone, three times each in turn, on eight cores of a quiet machine. The two rows ran side by side, on different cores. The seed, 774201, was new.
The figures are the leader's seconds in an interval, **with its contingency work**. Both programs had the same costs to the cent, the same rounds, and no central solve. The storm and `shortage` were not timed.

| interval | rounds | before | after |
| --- | --- | --- | --- |
| `worst`, cold | 11 | 23.9, 20.7, 20.0 | **14.4, 14.3, 14.7** |
| `worst`, calm | 2 | 3.42, 3.43, 3.41 | **2.36, 1.87, 2.14** |
| `congestion`, cold | 10 | 4.41, 3.29, 2.99 | 2.78, 2.99, 3.02 |
| `congestion`, calm | 2 | 1.12, 0.73, 0.45 | 0.41, 0.48, 0.42 |
| `congestion`, when the ratings fall | 5 | 9.61, 8.37, 8.15 | 7.31, 7.41, 8.34 |

So `worst` gains a third. Congestion gains about a tenth, and its ranges overlap. That is less than its steps suggest, and we did not find why.

The dials of `worst`, `shortage` and `congestion` were played at 10,000 and 25,000 buses on new seeds, in one process, with a witness and a replica's limits on work. `judge-large` passed all 75 intervals of those 15 runs, and none had a refusal or a central solve.

## What lost

| try | result |
| --- | --- |
| [A barrier that starts near the last round's point](leaders-solves/warm-barrier.patch), blended with the usual start, at a gap of 10 or 100 | 16 to 46 iterations, against 14 to 33. It won in 5 of 44 tries, by two at most. A new limit's price must climb to thousands, and that takes longer from a small gap. That is the fourth time that a warm barrier has lost. |
| [A barrier that sees watts](leaders-solves/crossover.patch): relaxations 100 to 10,000 times as large, a least give of 10⁻⁷ to 10⁻⁹, Tapia's indicators, and a first step on the barrier's own pattern | It finds the very rows, and halves congestion's steps. But in a shortage it stalled, and 3,000 steps followed. Two markets took 500 steps when the easier stage was left out. |
| That first step alone, or with the brinks | 2 steps fewer in 30. |
| No barrier in a warm round | 26 to 750 steps. It won narrowly in four of twelve markets, and took over twice as long in others. |
| A first stage that is $30 wide | A third fewer steps, and more stages. No gain. |
| Ending the barrier at a gap of 10⁻³ | 3 iterations fewer, and 25 steps more. |
| Longer steps (0.97 of the way, keeping 0.07) | 5% fewer iterations over 20 markets of one seed, and more in four of them. Not taken. |
| A first gap of 2,000 or of 50,000; passing more bounds; holding fewer limits | No fewer iterations. |
| Packing a product's tiles | None: 20 against 20 × 10⁹ products a second. The kernel alone gives 30. |

Wrong guesses: that factors and orderings were being thrown away between rounds, and that the dense products were short of cache.

## What stands in the way

- **A round of `worst` is still five to eight times its floor.** An iteration has a dozen phases of about a millisecond, and half of those have a sparse solve that runs on one core.
- **Congestion has 2,000 active rows.** Each round forms their factor twice, and a closing one makes two bases of 10¹⁰ products. Its first rounds still take 45 to 100 steps after the barrier.
- **HiGHS is still ahead at 9,000 buses:** 0.26 s against 0.44, as the medians of twelve warm intervals on a core each, in one run on the busy machine. Clearing is 0.09 s of ours. The rest is
  screening, the leader's check, the witness, the briefs and the audits, so no auction can close that gap.
- **The default deadline stays at 130 s** for 70,000 buses. That sum has four central solves in it, at 15.75 s each on four cores, and no ordinary round. Nothing here changes a central solve. For 60 s each would have to take 1.5 s.
