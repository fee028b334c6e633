# Why a calm interval took a third round

**The problem.** At the [third timing](hard-days.md#a-third-timing) a calm interval of 70,000 buses in 400 regions took 2.3 s and three rounds, where an earlier program had taken 1.8 s and two. The limit is 2 s.

**The floor** is two rounds: one of bids, and the final one.

## Was it a loss?

On one interval in four, yes. These are `internal/lab/scale -trace` on the calm intervals of `congestion`.

| rounds with the final one; the leader's seconds on four busy cores; the largest region's kB up | `6b98f595` | `a71e1d42` |
| --- | --- | --- |
| seed 302145, interval 2 | 3; 0.91; 44 | 3; 0.97; 37 |
| interval 3 | 2; 0.41; 27 | 2; 0.45; 24 |
| seed 926417, interval 2 | 3; 0.98; 44 | 3; 1.00; 37 |
| interval 3 | 2; 0.58; 27 | **3**; 0.58; 34 |

That round was for three wind farms whose price fell from $23 to -$1. The older cold start had bid more offers, and an offer that has been shown is bid again. We take that to be the difference, and it is not one to undo.

## The causes

We printed why each region did not converge, in 13 calm intervals of seed 550321. Seven took a third round.

| cause | cure | third rounds left |
| --- | --- | --- |
| **A twin became the tighter.** The loss of any of some lines in series gives one flow, and a screening listed only the tightest. Each interval draws an eighth of every relaxation afresh, so another was then over by a fraction of a watt. | A screening also lists up to four twins that are within 2.5 W of the tightest. That adds 5% to the pairs. It also spares the leader a second clearing for its own twins. | 5 with 1.25 W. The one twin that was left needed 2.5, since both shares are drawn. |
| **A pair filled, and the price behind it jumped by its cap** of $2,000, past a shortage's window of $1,250. | The opening's trial already finds the pairs that the new loads fill. One solve prices those at their cap, and the region bids the shortages and surpluses that this would call on. Those prices are public. It adds 20 bids to 7,000. | 3, with that twin |
| **A generator's price fell by tens of dollars,** behind a limit. | None. To bid it beforehand would show offers that are never marginal. | |

On a new seed, 640117, **2 of 15 calm intervals take a third round, where 7 did.** Both are of the last kind.

On 32 quiet cores, with the new seed 357911, `53205290` took turns with all the changes here and in [the storm's auction](storm-auction.md) and [the sketches](sketches.md#what-they-gave-away). The answers were not judged.

| seconds; rounds | before | after |
| --- | --- | --- |
| interval 2 | 2.46, 2.28, 2.31; 3 | **1.58, 1.62, 1.53; 2** |
| interval 3 | 1.64, 1.56, 1.54; 2 | 1.62, 1.64, 1.55; 2 |
| cold | 5.19, 4.84, 5.00; 6 | 5.06, 5.80, 4.90; 6 |

## What lost

| option | result |
| --- | --- |
| A shortage's window of 60% | As few third rounds as the cure above, or one fewer, for 18,800 bids in the place of 7,000. |
| Raising the pairs that have a price already to their cap too | 190 more bids, and no round fewer. |
| The same twins in a central solve | Its counted time at 9,000 buses was 1.59 s against 1.42, which is more than the sum of the time limits allows. |

## What stands in the way

- The generators of the last kind. They are most likely in a pool's first intervals, which are the ones that `hard-days` times.
- A region whose own network has just changed has no survey, and so makes no trial.
- A pair that the leader finds on lines which nobody monitors costs two rounds: one asks for the lines, and the next has them. `shortage` showed that once in five intervals.
