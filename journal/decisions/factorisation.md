# Factorisation: eliminate nodes of a graph, not rows of a matrix

## The problem

A region must reduce its network to its boundary, and the coordinator must solve the network of all
boundaries several times a round. Reactances span four decades and some are negative, so the matrices
are indefinite and Cholesky is out. No maintained pure-Go sparse factorisation was to be had.

## What we built

`internal/power/sparse` removes one node at a time and joins its neighbours with equivalent edges. That is
L D L' on a Laplacian, but holding edges pays three ways:

- Spare the boundary, and what is left *is* the region's equivalent. One routine serves both sides.
- An equivalent is sent as links, so its rows sum to zero by construction. A hostile matrix could
  have created power; a hostile link cannot.
- A node whose weights cancel is put off, or else left as one more boundary bus. So is the last node
  of a piece with no tie. Neither needs code in the optimiser.

The order is minimum degree, chosen as the numbers appear. The alternative is one line in `enqueue`
(rank by number alone). On the 10,000-bus `goc` grid, one run each on a busy machine:

| regions | boundary buses | order | entries in L | build and factor |
| --- | --- | --- | --- | --- |
| 40 | 918 | minimum degree | 20,281 | 16 ms |
| 40 | 918 | by region and bus number | 46,997 | 18 ms |
| 400 | 3,148 | minimum degree | 27,331 | 18 ms |
| 400 | 3,148 | by region and bus number | 130,771 | 81 ms |

It is factored once for each topology, so we did not try nested dissection or supernodes. At 80,000
buses in 4,000 regions a warm solve takes 30 to 70 ms. The first two from cold took 2.8 and 1.9 s,
mostly in dense products over some thousand working rows, not in the factor.

## What went wrong

**Refinement made things worse.** We recomputed prices from the multipliers on every pass, as a step
of iterative refinement. The congested 10,000-bus grid then never converged: its mismatch wandered
between 0.008 and 0.17 MW for 200 rounds. A flat-cost marginal generator has a slope of a million MW
per $/MWh, and each recomputation rounded the prices afresh. Small changes are now added to the
prices as increments (`nudge`), and slopes are capped lower where prices are high. That grid then took
17 rounds.

**Series capacitors magnify rounding inside a region.** One random grid in 12,000 converged and then
failed its own final check by 4e-5 MW. Our first guess, that generators' small gaps had grown on the
way to the boundary, changed nothing. The region's own arithmetic and the report that it had sent
differed by that much. A region now measures its mismatch against its report as the coordinator
evaluates it, and flattens its slopes when the two disagree (`easeSlopes`). 30,000 random grids then
passed.
