# The auction in a storm

**The problem.** When the ratings fall in `congestion`, an interval took 14 s against a limit of 8. The leader's solves were three quarters of its critical path.

A round there has 1,960 active rows and 2,650 marginal offers. On four busy cores it spent 0.6 to 1.1 s in the barrier, and 1.2 to 2.8 s in the auction after it. A closing round spent 0.55 s more on its take-back, and as long on the search for a close call.

**The floor.** The factor has 15 MB and the columns 43, so both are beyond the cache. A step reads each twice, which is about 3 ms. A fresh factor had 6 × 10⁹ products, or 0.2 s of one core.

## What each change gains by itself

The machine was overloaded, so these are processor seconds from profiles and from markets that were cleared twice, on seed 926417. Equal runs differed by up to a fifth.

| cause | cure | before | after |
| --- | --- | --- | --- |
| Each offer that came or went read the factor once, and then read and wrote it. | The factor is [kept as a product](../../internal/power/solver/clearing/amendment.go), and takes in up to 30 amendments in one pass. Sixteen share one forward solve. | rewriting it, in five intervals: 5.7 s | 1.5 s |
| A third of the active rows feed a dead end. Their shift factors at the boundary are zeros, or 10⁻¹⁶. | They go first, without that rounding, and products skip tiles of zeros. | forming factors, with fewer of them: 10 s | 1.7 s |
| | The same order serves the take-back and the close call. No rule of either has changed. | their bases: 3.8 s | 1.9 s |
| A late round with ten new offers looked swamped, since flat offers throw thousands of MW. It ran a barrier. | It takes plain steps if six for each newly wanted offer, and one for each new row, cost less than a barrier with its two factors. | the storm's last round: 5.1 s | 1.8 s |
| | | the second round of the next interval: 5.5 s | 3.1 s |
| | | a cold start's last round: 1.9 s | 0.65 s |
| | | the second rounds of `shortage`, when calm: 1.2 and 1.7 s | 0.5 and 1.5 s |

## Together, on quiet cores

These are the runs of [the third rounds](third-rounds.md#the-causes), and have those changes too. Neither program had a central solve.

| seconds | rounds | before | after | limit |
| --- | --- | --- | --- | --- |
| the ratings fall | 6 | 15.81, 13.31, 13.02 | **12.67, 12.36, 12.05** | 8 |
| the next interval | 3 | 8.22, 7.32, 6.95 | **6.26, 5.94, 5.78** | 8 |

**So the storm gains under a tenth, and misses its limit by half.** The next interval gains a fifth.

`judge-large` passed five intervals each of `10k+derate=25`, `25k+derate=25`, `25k+storm=300`, `25k+breakers=100+switch=10` and the dials of `shortage` at 10,000 buses, in one process, on seed 418733.

## What lost

| try | result |
| --- | --- |
| Plain steps in every later round | Up to three times the time, with 200 or more newly wanted offers. |
| Counting only the offers, and not the new rows | Two rounds of `cascade` with 30 and 53 offers took 1.8 times as long. |
| The true slopes straight after the barrier's stage | A sixth quicker in two rounds, and 1.6 times as slow in one, with 1,700 amendments. |
| Keeping the workspace's 160 MB from round to round | Nothing that we could measure. |

## What stands in the way

- **The storm plays five rounds before its final one, and four need a barrier.** After the second, 208 units are newly wanted, then 43, then 10. They are in pockets whose price falls from thousands of dollars to below their offers, a few at a time.
  An aggregate for each unit, or a window as wide as the last move, would spare a round. Both show more offers.
- The profile is now flat. A barrier is two fifths of such a round, the stage after it a third, and a third of that stage is working out columns.
- Removing each dead end's row together with its one offer would halve a step. It would need the auction to treat a limit as a bound of an offer.
- **HiGHS is still ahead at 9,000 buses.** Ours takes 0.40 s at the median of twelve warm intervals on one busy core. HiGHS took 0.26 on another seed, and was not run again.
  The leader is 0.19 s of ours, the witness 0.045, the regions' steps 0.04, the audits 0.04, the briefs 0.03, the last screening 0.025 and the seals 0.02. The auction is half of the leader's, and no function has over 5% by itself.
