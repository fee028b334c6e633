# A region of 15,000 buses

## The problem

A region kept two tables of every line by every outage. ACTIVSg70k was cut into 40 unequal regions by merging those of its cut into 400.
The largest has 15,052 buses, 17,737 lines, 12,342 outages that are no bridges, and 84 boundary buses. Its factor has only 55,225 entries.
Its tables took 3.7 GB and 42 s. Its cold start then fell to the central solve, because its report passed two bounds: 2,048 monitored lines, and 2 million shift factors.

## The roofline

One outage's factors are one solve: 55,000 products for the factor, and 12,000 for the lines. All outages are 8 × 10⁸, or 0.05 s at four products a cycle with no waiting for memory.
A screening must read every flow, and the few pairs that are near their ratings: about a millisecond.

## What was chosen

1. **A survey keeps a bound for each line and each group of 32 neighbouring outages** (`contingency/factors.go`). It works out every factor once, 32 outages side by side.
   The solve walks the elimination tree depth first, and holds only one path, so it stays in the nearest cache (`sparse/paths.go`).
   A screening asks again for a block only if its bound, times the group's largest flow, could take the line above its floor. Those blocks are kept, up to 134 MB.
   The bound is measured on the very numbers that it stands for. So it needs no argument about capacitors or rounding, and what a screening finds does not depend on what was kept.
2. **A coupling or a Self takes two paths of the tree,** with the bits of the whole solve. Sheets and notes are therefore unchanged.
3. **Breakers, and outages that move an angle by over 0.1 rad for each MW, go the old way,** one at a time and with fine parts.
4. **A region lists at most 200 pairs that are not over,** and of those that are over, one more for each line in a round.
5. **A report may have 8 million shift factors.** The cold start needs 2.3 million, and a shortage 5.8.
6. **It keeps its monitored lines' PTDFs from one interval to the next,** and the state of the hash after each line of its sheet.

A held region's survey is the same code, at replicas and auditors. There is one path for all sizes, so the tests of small and hostile grids try it too.

## Figures

Seconds of processor time, on a busy machine. Both programs gave the same counts, and the same 986 findings, whose breaches had the same sum to 16 digits.

| before → after | 15,052 buses | 1,066 buses, the largest of 9,000 in 40 |
| --- | --- | --- |
| its own network is new | 5.0 → 0.21 | 0.031 → 0.005 |
| the skeleton is new | 37 → 0.92, of which the factors are 0.34 | 0.081 → 0.018 |
| the first screening | 0.41 → 0.06 | 0.003 → 0.0014 |
| each later one | 0.39 → 0.011 | 0.003 → 0.0002 |
| MB that it keeps | 3,704 → 76 | 36 → 3 |

The mathematics of a whole interval, in seconds on four cores, with all regions in one process. The first three columns are the slowest region's.
The cut into 130 has the same large region. The two cuts gave the same cost to the cent in every interval that both played.

| 40 regions; 130 | open | all its steps | seal | the leader's solves | in all |
| --- | --- | --- | --- | --- | --- |
| cold | 0.3; 0.2 | 2.5; 2.3 | 0.5; 0.3 | 15; 11 | 19; 14 |
| warm, the median | 0.08; 0.07 | 0.37; 0.28 | 0.37; 0.38 | 0.8; 0.6 | 1.8; 1.4 |
| a switching elsewhere | 0.08; 0.05 | 0.7; 0.6 | 0.5; 0.5 | 1.1; 1.0 | 2.6; 2.2 |
| the first of a shortage, in 130 | 0.2 | 0.8 | 0.4 | 37, in a central solve | 39 |

The next figures are from earlier commits, with a slower leader.
Alone, keeping the PTDFs took a warm opening from 0.65 s to 0.05, and finding a line's priced pairs by a map halved the seal.
Listing fewer pairs took the cold start from the central solve to bids.
With the large region held, the leader took 4.4 s in the first interval and 2.5 s in the next. An auditor took 1.2 s from the stand-in's bytes to its verdict.

## What lost

Only the first was built.

| option | why |
| --- | --- |
| [Bidding a region's shortages a thousand at a time](large-regions/shortages-by-thousands.patch) | All 5,650 bids were needed in the end, so it only added rounds. The cold start took 8 for 7. |
| Zones: one agent runs several small regions with one vote | It changes the roster, the digest, absence and settlement, and shows the replicas prices and equivalents inside a region. The survey no longer needs it. It would still cure dense reports: see below. |
| Bounds from the trails' lengths, with no first pass | They cost a path for each outage in every screening, about 0.1 s, and are not bounds on what is computed once a capacitor is near. |
| Each line's row by reciprocity, on demand | A row has other last bits than a column, so a result would depend on which was kept. |
| Updating the bounds after a switching | Starting afresh takes 0.34 s, on all cores. |

## What went wrong

- An outage that is nearly a bridge has its angles for its weight in MW, and the solve took them for 1 MW. The test against the whole grid missed that, for lack of strong lines.
  The real grid showed it: three times as many pairs. The test now has more such lines, and fails without the fix.
- Spare pairs were first ranked by flow over rating. The second pairs of lines that pay for an overload could then crowd out one that was about to bind.

## What is left

- **The first interval of a shortage falls to the central solve.** One auction on the large region's bids takes more than its budget of 1.2 × 10¹⁰ products. With four times that budget, and the patch above, it ended in bids at the same cost, in 55 s.
- Reports were still dense, until [a later decision](sparse-reports.md).
- **A brief is still dense** [the first time](known-lines.md), at up to 0.5 MB here, and [the open bug](../bugs/network/swollen-brief-leaves-its-reader-out.md) stands. A cure for the whole kind is to let the smaller side travel.
  A reader whose lines are fewer than the outages that it would be shown commits to those lines, with their flows, ratings and prices, and the large region checks its outages against them.
  That region can misstate its outages already, so no more is trusted. But every replica must then choose the same direction, to the bit, and their near lists depend on what each has screened before.
- **Thousands of breakers that are contingencies** still cost a whole solve with fine parts each.

## What a liar might try

- A stand-in whose every line is full, so that every block is asked for. A screening then costs one more pass, and a survey keeps no more than its 134 MB.
- A long chain, whose tree is one path. Each coupling then costs a whole solve, as it did.
- Pairs on a held region's breakers in a round, for a witness to vouch. Their couplings are kept up to 270 MB, and solved again beyond that.
- A capacitor that makes the plain solve differ from a stated factor, though its outage moves no angle by 0.1 rad.
- More than 200 pairs within a watt of full, so that a take-back breaks one that is not listed. The region then does not converge, and the central solve decides.
- A report of 8 million shift factors, from a region that has the lines and the units for that.
