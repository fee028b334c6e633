# The optimiser: variable-metric ADMM in price space

## The problem

Regions keep their offers and loads to themselves, so the dispatch is found in rounds, and each round
is signed and costs two wide-area round trips. Rounds are therefore what counts. The answer must be
within 0.01 MW, 1e-6 of the cost and $0.01/MWh at every bus, on grids of 10,000 buses where three
quarters of the offers are flat and up to 300 lines bind. The budget was 200 rounds.

The obvious method, consensus ADMM on boundary angles, needed 2,010 rounds on 118 buses in 4 regions.

## The options

**The figures in this section are from the study that came before the product**, on Python
prototypes, and were not measured again. Its full notes are [admm.md](optimiser/admm.md) and
[barrier.md](optimiser/barrier.md), beside [its scripts](optimiser); they mention some throwaway scripts and logs that were not kept.

Rounds from a cold start until first within tolerance, in 40 regions, one run each. The grids are
PGLib's `goc` cases; `api` is the congested variant, and `8387` is `8387_pegase`.

| method | code, in `optimiser/` | 2000 | 2000api | 10000 | 10000api | 9591api | 8387 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| textbook consensus ADMM | `rejected/m1_consensus.py` | >2000 | >2000 | >2000 | >2000 | >2000 | >2000 |
| exact network, fixed matrix penalties | `rejected/m2_fixed.py` | >200 | >200 | >200 | >200 | >200 | not run |
| exact network, a penalty for each generator and line | `rejected/lab2.py` | 11 | 21 | 22 | 28 | 34 | failed |
| price space, fixed metric | `rejected/lab3.py` | 50 | 99 | >200 | >200 | >200 | not run |
| the same, with Anderson acceleration | `rejected/lab3.py` | 21 | 95 | >200 | >200 | >200 | not run |
| price space, slopes tripled or cut to a third | `rejected/lab3.py` | 11 | 16 | 21 | 26 | 20 | not run |
| **price space, variable metric** | `admm.py` | **9** | **12** | **16** | **17** | **15** | **22** |
| barrier augmented Lagrangian, Newton step | `barrier.py` | 11 | 14 | 21 | 16 | 18 | 21 |
| Mehrotra interior point (steps, of 3 rounds each) | not kept | 9 | 13 | 17 | 21 | 27 | 25 |
| semismooth Newton (steps, of 2 rounds or more) | not kept | 35 | 69 | >200 | >200 | >200 | >200 |

After 2,000 rounds on `10000`, with the best of nine penalties, textbook ADMM was still 120 MW and
$69/MWh off. Treating the network exactly was not enough: with fixed penalties it was 5.3 MW and
$42/MWh off after 200. Every method that converged has a penalty for each generator that adapts in
every round, because a flat offer is infinitely elastic while marginal and rigid otherwise.

## The choice

The barrier method is a close rival. Rounds on the public workloads, the opening exchange included:

| workload | ADMM prototype | barrier prototype |
| --- | --- | --- |
| `ieee118-4` | 11 10 8 | 17 14 17 |
| `goc2000-40` | 12 8 9 13 12 | 13 13 9 12 16 |
| `goc2000-40-congested` | 13 11 9 9 10 | 16 11 12 13 17 |
| `goc10000-40` | 19 14 18 22 16 13 | 23 10 14 13 15 16 |
| `goc10000-400` | 22 14 18 16 16 15 | 23 10 14 13 15 16 |
| `goc10000-400-congested` | 18 15 16 18 13 15 | 20 16 15 19 16 18 |

ADMM takes 433 rounds in all against 466, which decides little. It was chosen because its update is
the solution of a small market that a witness can check without solving it, a region needs no solver
beyond a power flow, and a straggler costs it less (cold, with the worst of 400 regions 5 rounds
late on `10000api`: 30 rounds against 56; though on `10000` it is 71 against 49).

The barrier method is better in two ways. Its coordinator's work does not grow with congestion, and
it proves infeasibility as it goes, which had to be added to ADMM. So `internal/power/admm` has no I/O and
no cryptography in it, and could be replaced.

Neither has a proof of its speed. Both stop on optimality conditions, so a failure to converge is a
refusal and never a wrong answer.

## The product

`scripts/check-solve` measures these with `tieline solve` and an outside judge. They are from when the
optimiser first worked, on a 32-core machine with other work running. Rounds count updates, so add
one to compare with the table above.

| workload | rounds | a warm interval: mean, slowest of 10 | peak memory |
| --- | --- | --- | --- |
| `ieee118-4` | 8 8 8 | | |
| `goc2000-40` | 9 7 5 6 7 | | |
| `goc2000-40-congested` | 12 7 6 7 6 | | |
| `goc10000-40` | 16 11 10 15 12 15 | | |
| `goc10000-400` | 17 11 10 15 11 15 | 0.063 s, 0.082 s | 77 MB |
| `goc10000-400-congested` | 19 11 13 11 10 12 | 0.18 s, 0.21 s | 103 MB |
| 20 synthetic seeds of 9,000 buses, each in 40 and 400 regions | 5 to 13 | | |

The judge accepted every one of those answers.

Then five of the grids were pushed to the edge: by load behind meshed lines or one radial line, by an
island, and by too much or too little generation. Each was 1 MW inside, 1 MW outside and 1,000 MW
outside. All 50 infeasible intervals were refused, in at most 18 rounds, and the interval after each
was right. Two things fell short, both on `goc10000-400-congested`:

- Missing by 1 MW on a line took 2.8 and just over 3.0 times as long as a feasible interval. The
  target is 3.
- At 1 MW inside the edge, prices reach $81,000 and $111,000/MWh, and differed from the judge's by
  $0.40 and $0.017. The stopping rule bounds the error in loads and offers, not in prices, and here
  prices are extremely sensitive to loads. The study saw the same once in 142 runs.

Our first yardstick for a refusal's time was wrong. It was the feasible intervals between the bad
ones, but those repeat one another and end in a round or two. It is now the workload's own warm intervals.
