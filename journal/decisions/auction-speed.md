# The leader's mathematics, against its roofline

**The problem.** A warm interval's auctions, take-backs and checks took 1.3 to 2.4 s of one core at 70,000 buses, and 0.13 to 0.19 s at 9,000, where a whole interval should take 0.65.

**The method.** We recorded every market that the leader cleared in `scale`, and replayed only the clearing, the update and the leader's check of it. Screening is not counted, here or for HiGHS.
The machine was overloaded, so all figures are processor time on one core, and repeats differed by a quarter. We could not measure what more cores gain.

## The roofline

One core does about 10¹⁰ products a second from the third cache, three times that in a tiled product, and 10⁹ through the lists of a sparse factor. These floors are reasoned from the counts.

| | 9,000 buses | 25,000 | 70,000 |
| --- | --- | --- | --- |
| entries of the network's factor | 25,000 | 59,000 | 184,000 |
| active rows; marginal offers | 90; 90 | about 100; 170 | 420; 790 |
| a step: two passes over the columns, four over the factor | 0.01 ms | 0.03 ms | 0.2 ms |
| a pass through the network | 0.07 ms | 0.15 ms | 0.5 ms |
| a new factor | 0.02 ms | 0.04 ms | 3 ms |
| a take-back's basis | 0.1 ms | 0.2 ms | 14 ms |
| **a warm interval's** steps; passes | 490; 130 | | 1,000; 200 |
| its floor | 15 ms | | 0.35 s |
| a barrier's iteration: 3 × 10⁸ products, and 15 MB read seven times | | | 20 ms |

A switching adds the network's factor, 60 ms at 70,000 buses, and a solve for each active row. A shortage there takes three barriers of 25 to 50 iterations, and a cold start two.

## What it takes now

Seconds, **before → after**, and HiGHS 1.15 in `peer.py` on the same machine. The synthetic grids are of seed 6101, on which we also tuned.

| | calm | after a switching | the worst shortage | cold |
| --- | --- | --- | --- | --- |
| 9,000 in 400 | 0.14 to 0.17 → **0.06 to 0.12** | 0.19 → 0.08 | 0.34 → 0.16 | 0.58 → 0.27 |
| HiGHS | 0.04 to 0.13 | 0.20 | 0.34 | 0.81 |
| 9,000 in 40 | 0.10 to 0.29 → 0.07 to 0.17 | 0.20 → 0.16 | 0.81 → 0.36 | 0.41 → 0.32 |
| ACTIVSg25k | 0.27 to 0.41 → 0.20 to 0.30 | 0.23 → 0.17 | 1.5 → 1.1 | 1.6 → 1.1 |
| HiGHS | 0.23 to 0.38 | 0.33 | 2.6 | 6.1 |
| ACTIVSg70k | 1.3 to 2.1 → **0.6 to 1.0** | 2.4 → 1.2 | 11.4 → 9.1 | 8.2 → 5.4 |
| HiGHS | 3.6 to 8.1 | 8.6 | 82 | 101 |

So a warm interval is two or three times its floor at 70,000 buses and five times at 9,000. A shortage is three times.

## What each change gains

The first six went in together, so their figures are shares of the profile of ACTIVSg70k's four warm intervals or of all eight, and not runs of their own.

- **The factor is upper triangular, in one block.** An amendment or a removal then works along rows, four numbers at a time. A new factor is a tiled product, and takes about 5 ms in place of 15.
  That is less than it cost to recognise the last auction's offers, so **the kept factor is gone.**
- **Twins share a column, and a row that leaves hands its slot to the last.** No column closes up any more. Columns are filled sixteen rows at a time, in memory that the last auction left.
- **A search stops listing offers** beyond the first that would use up the whole gain. It ends at the same length.
- **Shift factors are solved eight at a time.** The first factor after a switching fell from 165 ms to 75.
- **Sums of 32 digits are tidied once, at the end.** Each edge used to wait for the last. A take-back's flows are refined from plain solves, unless there are breakers.
- **The take-back's basis is made in panels,** by the same steps as before. With the last point, a closing update fell from about 100 ms to 45, and its check from 65 to 40.
- **A large auction goes on directly for some hundreds of steps.** The stages used to begin after 44, and a warm interval then took 3.4 billion multiplications in place of 2.0.
  With that, the cure below, the sums' parts side by side, and no pass repeated for mere rounding, four warm intervals fell from 5.2 s to 3.2.
- **Checks and the take-back run side by side,** and the exact checks by region. That saves no processor time. A sprint's steps are still on one core: each is too short to wake another.

## A bug that was in the way

When a sprint caught up in the middle of a step, the offers that it then listed were moved by the catching up once more. Their lifts were wrong until the next pass, so no answer was.
But in ACTIVSg70k's shortage an auction could chase those errors for 10,000 steps, run out of work, and ask for the central solve. It takes 860 now. The old code had escaped by luck, and we first blamed our kernels.
`TestSprintsMoveEveryOfferWithItsPrice`

## What lost

Steps, for ACTIVSg70k's third interval and for five at 9,000 buses. Unchanged, and before that cure, they took 998 and 2,966.

| | steps | why it lost |
| --- | --- | --- |
| 200 rows admitted at once; or 8 | 957 and 3,029; 1,203 and 2,753 | no gain |
| rows admitted every 10 steps | 719 and 2,146 | twice the surveys. Every 20 to 50 steps, the time was within 5% |
| the second round starts from the last interval's prices | 803 and 3,367 | it helps one grid, and hurts the other |
| a damping of 0.001; or 0.1 | 1,299 and 3,095; 12,973 at 9,000 | |
| a step goes on past flat offers that leave | 1,050 and 3,511 | |

A shortlist of 700 gains a tenth at 9,000 buses, and one of 350 loses. **Without the barrier** a round of the great shortage had not ended after about 8 s, so it stays.
Its 125 iterations there are slow because limits come in all along the way. A first gap of 10⁹, a wider margin for limits and five correctors gave 142, 138 and 121. In another interval a first gap of 10³ took 200 for 50.

## What is left

- A barrier's fronts have a critical path of an eighth of their work, but each solve's passes over the offers and the network are partly on one core.
- With one region of 15,000 buses, a shortage's auction was measured to need 14 to 20 billion multiplications, where 12 are allowed, and so fell to the central solve. The barrier's trial factoring, a third of its time there, is now tiled.
  That changes no work on ACTIVSg70k in 400 regions, and we have not timed it on that cut. The budget still counts a tiled product as an eighth of a multiplication. No test reaches the barrier.
- A closing round that is cleared again for new pairs pays for a take-back each time. Its check runs beside the screening.
- **The take-back is still dense,** and a central solve still drops it past 20 billion multiplications. A faster kernel only moves that bound. The cure is to solve its equations in bus angles, with the central solve's own sparse factor.
  `solve`, `findCauses` and `sensitivities` need nothing but such solves. But `Marginal` and `Breaches` also hold a shift factor for each unit and line, so they must change too. We did not build it.
- **A rating within 5 W of a flow** is a true jump in price. To take the others' watts back across it, that line would have to end beyond its relaxed limit, or the dispatch cross the jump. We found no third way.

## What a liar might try

No tolerance changed, and work is counted as before. But `Drain`, `PullOn` and `Lifts` round otherwise, so try figures whose fine parts are as large as is valid, and breakers.
Checks now run side by side from 1,600 edges, rows and bids: try them under the race detector, with absent regions. A region may also call offers twins to share a column, which holds only if they share their shift factors in memory.
