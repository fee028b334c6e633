# Auctions in great shortages, and on several cores

**The problem.** After [the kernels](auction-speed.md), an auction gained nothing from more cores. Three large shortages ran out of work, and fell to the central solve.

**The method** is the same: we replayed every market that the leader cleared, with its update and its check. These are seconds on four cores of a busy machine.
Each is one run, or the best of three at 9,000 buses. **Repeats differed by a third,** so the counted work follows in brackets, in billions. That is exact, but the last row counts a tiled product as less.

| each row adds to the last | 9,000 buses, mean of 12 warm | ACTIVSg70k, mean of 4 warm | its shortage | that in 40 regions | a shortage of 80,000 synthetic buses |
| --- | --- | --- | --- | --- | --- |
| before | 0.12 (0.24) | 0.77 (1.3) | 9.0 (13) | **gave up** | |
| the barrier's steps, `7ccd7a5f` | 0.14 (0.24) | 0.86 (1.3) | 6.9 (11) | 8.2 (24) | **gave up** |
| the watch, `98050aff` | 0.10 (0.12) | 0.76 (1.1) | 4.5 (7.6) | 8.3 (18) | 22 (29) |
| several cores, `58e3d874` | 0.10 (0.13) | 0.64 (1.1) | 4.4 (8.2) | 7.8 (18) | 17 (30) |
| meshes and crowded stages, `a090520b` | 0.09 (0.12) | 0.58 (0.9) | 4.5 (8.1) | 6.1 (17) | 12 (21) |

The floors are 0.015 s at 9,000 buses, and 0.35 and 3 s at 70,000. At 9,000 no function has 5% of the profile any more.

## What each change does

- **A barrier's step goes past its first few blockers,** and it holds only the limits in doubt. A large region's part costs its offers times the square of those.
- **The watch.** A sprint used to list 1,500 offers. It now lists about 56 beside the marginal ones, and follows 3,000 columns in single precision until each is due.
  Its kernel is the only new assembly. With the loop in Go, the replay on one core takes 32% longer at 9,000 buses, 16% at 70,000 and 12% at 80,000.
  We did not measure that on real processes, where it would be about 3% of an interval. A second kernel, for four lists at once, gained no more than the noise, and is gone.
- **Several cores.** Waking a core took as long as a loop, and most passes over the offers were on one core anyway. Helpers now stay awake for about 0.2 ms (`parallel.Share`).
  Alone, that took a fifth off warm intervals at 70,000 and 80,000 buses. Sums are cut into the same runs on any number of cores.
  **It doubles the leader's processor time** at 9,000 buses on four cores, to about 0.2 s an interval, and gains between nothing and a fifth there.
- **Meshes** (`892d4e4a`). Sprints and barriers price a large region's offers by one sparse solve. Alone: 7.0 to 6.3 s in 40 regions, and nothing in 400.
- **Crowded stages.** When 20,000 equal loads are marginal in an easier market, a step costs as much as a barrier's iteration, and half the steps only drop one limit. The barrier then takes over, and goes on to gaps near 10⁻⁴.
  On three grids the work fell from 28, 17 and 43 billion to 20, 15 and 30. We tuned on the first two.
  At first it **lost** on the second, at 20: it held only the limits within √gap MW, met the others unawares, and stalled. It now holds those within 10 MW.
- **The budget grows** with the boundary buses and branches, from 12 billion up to 40. A clearing in the shortage of 4,000 regions takes about 9.

## What lost

| | result |
| --- | --- |
| [Admit rows](auction/early-admission.patch) once the worst breach has fallen to a tenth | 14% less work at 9,000 buses, and 9% more at 70,000 |
| [Bend a step](auction/bent-steps.patch) past rows that leave | half as many blocked steps, but only 5 to 15% less work, for 70 lines |
| Price changes from the rows' shift factors, with no solve | slower at 70,000 buses, where it reads 33 MB |
| A barrier once 50 limits are far off, not 500 | 21% more work |
| Easier markets sooner, at 9,000 buses | up to a quarter more work |
| A first width of 3 cents in crowded stages, with no barrier | as quick in all: twice as quick after a small change, and slower after a large one |
| A barrier's first gap of 10⁴, not 10⁶ | a tenth less work in 400 regions, and a quarter more in 40 |

## Bugs that were in the way

- A witness that judges a request for the central solve had half of the leader's work, but all of its iterations. At multipliers of 10¹¹ it cleared a market by luck, and doubted an honest leader.
  The leader now has twice as many. That is a margin, and no proof. `TestAWitnessAcceptsAProofThatWeighsManyPairsOfOneLine`
- The watch listed one offer of a column at a time, and its batch overflowed after thirty. `TestTheRoundingOfEqualUnitsBreaksNoPairBesideACapacitor`

## Two processors

`dense` gives the same bits on arm64. The auction does not, since the compiler fuses its plain products there.
Over eight intervals of 2,000 buses, a leader on each published the same figures, but for the last digits of 223 unrounded MW, and so the digests.

## What is left

- A synthetic shortage at 80,000 buses is cleared three to five times, since each round brings new lines and pairs. It took 6 to 18 s here, and its limit is 5.
- Only replays reach the turn from a crowded stage to the barrier. No test is large enough. Nor have large markets with reserves or losses been timed.
- The take-back is still dense. A closing update takes about 45 ms at 70,000 buses on four cores.
