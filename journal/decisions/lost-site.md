# 70,000 buses with faults

**The problem.** Nobody had played ACTIVSg70k with a fault. The hardest that a pool must survive is the loss of a site: the leader and a third of the regions, in the middle of a shortage,
with agents on 10 Mbit/s and replicas on 100. That leaves just a quorum. `bench/run site` plays it.

## Before these changes

Two runs of each on 32 quiet cores. The saved intervals of three of the four runs on thin lines were judged, by their KKT conditions, and were right.

| seconds | cold | warm | as the site is lost | without it |
| --- | --- | --- | --- | --- |
| 400 regions | 20 | 3.5 to 5.6 | 29 and 32 | 13 and 15 |
| 40, with the largest lost | 18 and 20 | 4.4 to 6.1 | 28 at a deadline of 159; refused at 60 | 10 |

Without caps a lost replica added 0.4 to 0.8 s, a liar 1.3 to 1.7, and the largest region's silence 3.3.

After them, and with the faster solver, one run of each was not judged. In 400 regions it took 17 s cold, 20.8 as the site was lost and 11.5 without it, and a replica 1.5 GB. In 40 the interval that had been refused took 23.5.

## What went wrong

| found | cause | change | by itself |
| --- | --- | --- | --- |
| With the region of 15,000 buses lost, the interval was refused at a deadline of 60 s. | The pool hurried. A held line entered the central solve with a term for each of 84 boundary buses, and an iteration costs the square of that. | A large held region [enters by its own network](../../internal/power/solver/coordinator/held.go). | The meter went from 84 s to 13.7, where the limits allow 15.75. |
| On six cores, the interval took 20 turns and 1.6 GB, and a replica 3.3 GB. | 267 agents audit 14 regions each, at 45 kB. The pool looked idle meanwhile, and each new leader began the audits afresh. | An audit reply counts as progress. A dispatch with the same figures keeps the draw and the replies. | Together: one change of leader, and 0.3 GB. |
| A third of those replies were second copies. | An agent took a full line for a silent replica, and asked another. | It only reminds a replica that still owes it replies, and later in a long audit. It asks for no neighbour that it has. | From 21 replies for 14 regions to 16.6. |
| A replica took 2.06 GB. | It kept the skeleton's columns for each held region, 320 MB for each solver. A witness's trial outlived its turn. | Both are let go. | Together: about 1.3 GB. |
| On six cores, the large region was left out of the cold interval for 24 s. | Its allowed delay was that of a region of ten buses. | Each bus beyond 2,000 adds 0.15 ms, up to half the patience, until the pool hurries. | It stayed in. |

The runs on six cores were overloaded, and single. They show what happens, and not how long it takes.

The leader also sent nearly all of the agents' 10.6 MB of the dispatch, since a copy of 28 kB counted as large. Copies of up to 37 kB are now shared out.

## What we guessed wrong

- That a held region's survey was still quadratic. It is 6% of an auditor's time. Measuring the region's sheet against the skeleton is 54%, of about 30 ms in all.
- That the refusal came of a round's bound on work. Those rounds took 1.8 s of their 8.8.
- That a reminder costs nothing, since an outbox drops a second copy. In the drill nearly all were sent.

## Not built

| | why not |
| --- | --- |
| Taking in a held region's ratings only as they are needed | Its pairs would stay dense. By our count that is 38 s for 84. |
| Always entering a held region by its network | A small region gains nothing, and its [slips](held-slips.md) would have to be corrected too. |
| Keeping stand-ins from one interval to the next | They are a fifth of a reply among 400 regions, and an agent seldom draws one twice. Among 40 they are a third. |

## What is left

- A reply is 10 kB of stand-in, 17 of neighbours and 20 of brief. One in a million takes 3,700 of them in every interval of the absence.

## What a liar might try

- A leader that has seen a draw, and repeats its figures only if the wronged region was missed. That is the first draw's chance, and no second one.
- An agent that asks for audits to keep a leader from looking idle. The leader's share still ends.
- A large region that takes all its time in every round. It brings the hurry, as any region that never settles can.
