# The cold solve: the same method, a quarter of the work

## The problem

A cold interval starts with plain rounds, and in the first of them hundreds of lines bind. At 80,000 buses the
leader's first four solves took 3.6 s, of the 8 that the whole interval may have. On `8387_pegase` they took 5 s.
Half of the profile was one function, `dot`.

Counting showed two different causes.

- **80,000 buses** have 23,092 boundary buses. The first round admits 778 limits, and 755 of them bind. Each costs a
  sparse solve, and a dot product of 12,000 numbers with each of the others. Together those lists are 75 MB, and they
  were read from memory once for every row.
- **`8387_pegase`** has only 2,720. But its second round admits 1,404 limits and changes the active set 2,250 times, and
  each change updated the flow of every row.

## What we did

| change | where |
| --- | --- |
| The products are taken in blocks that fit the cache, four at a time. | `admm/image.go` |
| The active-set method follows only the rows that are breached or have just left. The others catch up when none of those is left. | `admm/dual.go` |
| Nodes with the same neighbours are removed, and solved for, as one dense *front*. At 80,000 buses, 609 fronts hold 59% of the factor. | `sparse/front.go` |
| The Cholesky factor is solved and rotated four rows at a time. | `admm/dense.go` |
| On amd64, three loops use vector instructions. `dot` already kept four sums, which is one register, so no bit of it changed. | `dense` |

The leader's first four solves from a cold start, without the network's factor. Each is the range of six runs before and
two after, taking turns, with 8 workers on a busy machine:

| | before, s | after, s | core-seconds before | after |
| --- | --- | --- | --- | --- |
| 80,000 buses, 4,000 regions | 2.6 to 4.6 | 1.2 to 1.8 | 12 to 20 | 3.9 to 4.1 |
| its factor | 0.31 to 0.44 | 0.15 to 0.18 | | |
| `8387_pegase`, 400 regions | 3.9 to 5.6 | 0.8 to 1.0 | 5.6 to 7.3 | 1.4 to 1.5 |
| `goc10000-400-congested` | 0.13 to 0.20 | 0.09 to 0.10 | 0.24 to 0.30 | 0.13 to 0.21 |

On 77 of PGLib's grids the rounds are as they were: 16.7 cold and 10.1 warm. No sum depends on the number of workers.

At 160,000 buses the second round still took 3.3 to 4.4 s. It started from the first round's 1,403 binding rows, and ended with 459. So a
warm start now drops the rows that have plenty of room at the old multipliers, if there are many (`cull`). That round then takes about 1.5 s.
The first still takes 2 to 3 s, and its work grows with the cube of the grid's size.

## What we guessed wrong, and what we did not build

**With fronts, the sparse solves still took 5 core-seconds.** We blamed the scattered writes, but a solve has only 22,000 of
those. It was page faults: a fresh vector that is read before it is written takes two, and the second interrupts the other
workers. Clearing the vector first cut the 5 s to 0.4.

**Admitting fewer rows** would not have helped the first round, since 97% of them bind.

**A row's response by two sparse solves** would replace the dot products. But a matrix of dot products is positive
semidefinite to its last digits, and the damping of dependent rows, 1e-14, relies on that. We did not try it.

The assembly is 140 lines that an auditor would rather not read. The Go loops beside it are the definition, a test holds the two to the
same bits, and `-tags purego` leaves it out.
