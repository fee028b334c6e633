# Second-order distributed DC optimal power flow: findings

**The best of this family is a barrier augmented Lagrangian with a Newton coordinator (section 4; `barrier.py`).**
It takes one exchange a step, with no line search and no step-length vote. Each region sends the
Schur complement of its piece, so the coordinator's step is the exact whole-grid Newton step and,
without stragglers, the number of rounds does not depend on the partition.

    /usr/bin/python3 barrier.py pglib_opf_case10000_goc.m 400 --warm [--late 7] [--drop 0.01]

It is ADMM-style in the loose sense: local solve, multiplier update, one global update. It is an
augmented Lagrangian with one adaptive penalty for each limit, or equally a primal-dual interior-point
method that clips each limit separately in place of a global step length. **There is no convergence
proof**; the evidence is below. The stopping rule checks optimality conditions, so a failure to
converge would be a refusal.

## 1. Rounds of the recommended method

Real regions and real messages (`barrier.py`, driven by `final.py`), gpmetis partitions. Cells are
**40 regions / 400 regions**. They count every exchange, from the opening one until the method's own
stopping rule fires; the final signing is not included. The result was then compared with a central
Mehrotra solve (SuperLU, my own code). All 162 runs passed: worst cost gap 1.2e-8, worst balance or
limit violation 6.5e-5 MW, worst LMP error $0.004/MWh. Cold, the iterate is first within tolerance
2-5 rounds before the rule fires. One set of parameters serves all runs.

| grid | cold | cold, c2>=1e-3 | warm, load +1% | warm, load -1% | warm, trip | cold, 1% dropped | cold, median region late | cold, worst region late | warm +1%, worst late |
|---|---|---|---|---|---|---|---|---|---|
| 2000_goc | 13 / 13 | 15 / 15 | 8 / 8 | 11 / 11 | 12 / 12 | 13 / 14 | 52 / 27 | 43 / 38 | 15 / 14 |
| 2000_goc__api | 16 / 16 | 19 / 19 | 11 / 11 | 11 / 11 | 12 / 12 | 16 / 17 | 45 / 36 | 56 / 40 | 21 / 21 |
| 10000_goc | 23 / 23 | 20 / 20 | 9 / 9 | 14 / 14 | 14 / 14 | 24 / 24 | 51 / 47 | 61 / 49 | 27 / 22 |
| 10000_goc__api | 20 / 20 | 20 / 20 | 14 / 14 | 15 / 15 | 13 / 13 | 21 / 21 | 55 / 42 | 67 / 56 | 36 / 31 |
| 9591_goc | 15 / 15 | 15 / 15 | 10 / 10 | 11 / 11 | 12 / 12 | 16 / 16 | 40 / 27 | 45 / 42 | 24 / 43 |
| 9591_goc__api | 21 / 21 | 22 / 22 | 16 / 16 | 15 / 15 | 15 / 15 | 22 / 24 | 60 / 36 | 57 / 58 | 51 / 28 |
| ACTIVSg10k | 16 / 16 | 16 / 16 | 8 / 8 | 11 / 11 | 9 / 9 | 16 / 17 | 47 / 41 | 69 / 69 | 38 / 31 |
| 8387_pegase | 24 / 24 | 21 / 21 | 15 / 15 | 12 / 12 | 23 / 23 | 24 / 28 | 82 / 51 | 87 / 71 | 47 / 29 |
| 8387_pegase__api | 25 / 25 | 21 / 21 | 14 / 14 | 17 / 17 | 16 / 16 | 24 / 26 | 94 / 55 | 104 / 88 | 43 / 28 |

- Load change: each bus moves by a uniform 0-2%. Trip: the generator with the largest output.
- Late: every reply to an update arrives 5 rounds late, and the coordinator reuses the last one. The
  count includes waiting for that region's check. Its *opening* report is on time. "Worst" is the
  region with the most binding lines (weight 10) and generators. Drops: one random seed.
- A floor on c2 is not needed.

**Other grids, same code, cold.** All 109 other usable cases in PGLib's typical and api sets
and 14 more from MATPOWER were added to these nine (132 grids in all; 215 runs; 40 and 400 regions from 1,000 buses up, else 40 or 3):
207 solved within tolerance in a median of 18 rounds and at most 29. The other 8 runs (4 grids) were proved
infeasible: 10192_epigrids, its api variant, 1951_rte__api and 2868_rte__api. The two 1803_snem cases have
a zero reactance, for which the DC model is undefined; reject such a case on loading. The
parameters were tuned on 18 of the grids; the penalty ceilings and the floor of mu on the stress set below.

**Stress** (`e7.py`, `stress.log`; a whole-grid twin with the same iteration, judged by the stopping rule
without its residual tests and not against a reference): 2,438 runs on the 132 grids, none without a verdict in 200 rounds.

| scenario | runs | solved | rounds: median / 95% / most | infeasible |
|---|---|---|---|---|
| cold (base cases and all the variants below) | 1156 | 1078 | 17 / 24 / 37 | 78 |
| warm, loads move by up to 2% on average | 384 | 380 | 9 / 15 / 36 | 4 |
| warm, one of the 10 largest generators trips | 256 | 240 | 12 / 21 / 36 | 16 |
| warm, every c1 moves by -20 to +25% | 128 | 128 | 16 / 25 / 36 | 0 |
| warm, one of the 100 busiest lines goes out | 256 | 202 | 10 / 20 / 40 | 54 |
| cold, 40 regions, 1% of replies dropped | 86 | 86 | 18 / 24 / 30 | 0 |
| cold, 40 regions, one 5 rounds late | 86 | 86 | 61 / 84 / 99 | 0 |
| warm, 40 regions, one 5 rounds late | 86 | 85 | 26 / 53 / 81 | 1 |

24 warm intervals in a row (twin; fewest / median / most rounds): 10000_goc 9/12/21, its api variant 9/12/16,
9591_goc 8/9/11, ACTIVSg10k 9/10/11, 8387_pegase 12/14/17. So **"10 warm" is met only on lightly
congested grids; plan on 10-17**. Very unequal regions in many pieces (10000_goc, largest 2,202 buses): 23 rounds, as with gpmetis.

**Infeasible intervals** show as prices that run away, and the test of 4.6 turns that into a proof.
10000_goc with 100 MW too little capacity: 4 rounds. One bus's load 1 MW above its lines' ratings: 9. An island
with load and no generator: 3. Stress set: median 5, but 50-102 in five runs on congested api grids.
HiGHS confirmed 76 of the 78 distinct infeasible stress cases (least shortfall 0.02 MW), contradicted none, and gave no answer in 40 s on two.

**LMPs need not be unique.** Where two central solves with different barrier weights disagree by over $0.002, I left the
bus out of the LMP test. At such buses the method differs from the reference by over $0.01 in 2 of
the 132 grids (1888_rte__api $0.29, 2853_sdet $0.03), and in none of the runs of the first table. An outside checker must allow for that.

## 2. The other methods

Run as whole-grid linear solves, which give the same steps as the Schur form for any number of regions. Cells are
**steps until first within tolerance** (no stopping rule; add one opening round); "-" is a failure within the limit.

| method | rounds a step | 2000 | 2000 api | 10000 | 10000 api | 9591 | 9591 api | ACTIVSg10k | 8387 | 8387 api |
|---|---|---|---|---|---|---|---|---|---|---|
| **recommended** (40 regions) | 1 | 11 | 14 | 21 | 16 | 13 | 18 | 11 | 21 | 22 |
| Mehrotra interior point | 3 (2 if folded; not built) | 9 | 13 | 17 | 21 | 10 | 27 | 9 | 25 | 40 |
| interior point, no corrector, global step length (limit 120) | 2 | 14 | 29 | 31 | 48 | 17 | 87 | 18 | 50 | - |
| the same, step length by region, 40 | 1 | 10 | 32 | 37 | 45 | 14 | 111 | 17 | 42 | - |
| the same, step length by region, 400 | 1 | 9 | 19 | - | - | 17 | - | 17 | - | - |
| the same, step length by limit | 1 | 8 | 20 | - | - | 13 | - | 11 | - | - |
| clipping, but mu = 0.1 mean(s z) | 1 | 8 | 11 | 37 | 119 | 12 | - | 10 | - | - |
| projection on s z = mu, mu halved each step | 1 | 18 | 22 | 21 | 23 | 19 | - | 19 | 30 | - |
| log-domain step, mu halved each step | 1 | 19 | 22 | 22 | 23 | 20 | 85 | 20 | - | - |
| semismooth Newton AL, no barrier, exact line search, first rho 1 (limit 200) | 2 or more | 35 | 69 | - | - | 69 | - | 42 | - | - |
| the same, first rho 0.1 | 2 or more | 41 | 74 | - | - | 90 | - | 32 | - | - |
| the same, first rho 0.01 | 2 or more | 45 | 85 | - | - | - | - | 41 | - | - |
| the same, full steps, all three rho | 1 | - | - | - | - | - | - | - | - | - |

The decisive ingredient is tying mu to the measured sign violation (4.4). The semismooth rows were barely tuned.
ALADIN proper, with an exact inequality-constrained QP in each region, was **not run**. Parameter sweeps are in `e1.py` to `e5.py`:
the optimum is flat (share kept 0.06-0.15, gain 25-250), but a gain of 50 with mu never allowed to rise failed with a late region on 8387 api,
and a mu that may rise without a ceiling diverged.

## 3. Sizes

A block is 2x2; counts are for the lower triangle. The system has two unknowns for each boundary bus. Times are for a plain C
block LDL' (`ldl2.c`) on that pattern, on a shared machine; Go was not measured. Report sizes are for S, a and g as float64.

| grid | regions | boundary buses | a region's: median / most | blocks in the matrix | blocks in the factor | M multiply-adds | ms a factorisation | report kB: median / most | all reports, kB a round | largest region, M multiply-adds |
|---|---|---|---|---|---|---|---|---|---|---|
| 2000_goc | 40 | 263 | 14 / 21 | 2220 | 3205 | 0.3 | 0.2 | 2.5 / 6 | 101 | 0.01 |
| 2000_goc | 400 | 995 | 5 / 16 | 3230 | 6362 | 0.3 | 0.2 | 0.5 / 2 | 201 | 0.00 |
| 10000_goc | 40 | 479 | 24 / 38 | 8203 | 14866 | 4.0 | 0.8 | 8.0 / 18 | 334 | 0.10 |
| 10000_goc | 400 | 2312 | 12 / 27 | 11223 | 31814 | 5.7 | 1.3 | 1.3 / 5 | 575 | 0.01 |
| 9591_goc | 40 | 722 | 36 / 64 | 20173 | 34670 | 14.2 | 2.6 | 17.7 / 46 | 780 | 0.30 |
| 9591_goc | 400 | 2970 | 15 / 42 | 18001 | 63894 | 19.3 | 4.0 | 2.1 / 6 | 873 | 0.01 |
| ACTIVSg10k | 40 | 485 | 26 / 40 | 7543 | 11565 | 2.3 | 1.0 | 7.9 / 18 | 314 | 0.07 |
| ACTIVSg10k | 400 | 2134 | 11 / 33 | 9486 | 23324 | 2.8 | 1.6 | 1.2 / 4 | 501 | 0.00 |
| 8387_pegase | 40 | 372 | 18 / 44 | 5479 | 7263 | 1.3 | 1.5 | 4.4 / 28 | 227 | 0.21 |
| 8387_pegase | 400 | 2100 | 10 / 59 | 11125 | 19234 | 1.9 | 1.0 | 1.1 / 30 | 587 | 0.02 |
| 10000_goc | 40 uneven | 2180 | 67 / 956 | 11751 | 31112 | 5.6 | 1.3 | 8.8 / 142 | 581 | 0.13 |

Going down: 2 floats a boundary bus, mu and a report number. **Send only S's structurally non-zero blocks.** Treating
a region's boundary as one dense clique gave up to 3 times the fill, and made the uneven partition unusably slow.

## 4. The method

### 4.1 Model and ownership

Units: MW, $/MWh, and theta in radians times baseMVA. A branch l from i to j has b = 1/(BR_X TAP) and
f = b (theta_i - theta_j - shift), with shift = SHIFT in radians times baseMVA. d_i = PD + GS.

- A region owns its buses' loads and generators, and every branch whose from-bus is its own.
- The **boundary buses** are the to-buses of branches between regions, plus one **reference bus** for each island (a boundary bus if the
  island has one, else any bus, which then counts as boundary). Recompute them when branches change.
- A region *sees* its own buses and the far ends of its branches. B is those that are boundary buses and I the rest.
- Each bus has x_i = (theta_i, lambda_i). **lambda_i is the LMP.** The coordinator holds x at the boundary buses.
- A generator with pmax - pmin <= 1e-9 is a negative load. The others are *free*.
- A **limited quantity** y is a free generator's p, in [pmin, pmax], or the flow of a rated branch, in [-RATE_A, RATE_A]. It has two
  **limits**: u (upper, sign e = +1) and l (lower, e = -1). Their true slacks are gap_u = hi - y and gap_l = y - lo.
- The region's private state is x at the buses it sees, p, and two positive numbers (s, z) for each limit: a slack estimate and a multiplier.

With nu = z_u - z_l the net price of a quantity's limits (0 for an unrated branch), a region's residuals are, over its own branches only:

    Rtheta_i  = sum over branches at i of  +-b (lambda_from - lambda_to + nu)     (+ at the from-bus, - at the to-bus)
    Rlambda_i = sum over branches at i of  +-f  +  d_i - sum of p at i            (d and p only at its own buses)
    Rp_g      = 2 c2 p + c1 - lambda_bus(g) + nu_g

At the optimum Rp = 0, the first two are 0 at interior buses and sum to 0 over the regions at boundary buses, and each limit has
gap >= 0, z >= 0 and gap z = 0.

### 4.2 The local problem

Each limit gets a penalty and an augmented-Lagrangian term that aims its slack at mu/z:

    D = min(z/s, ceiling)          ceiling = 1e9 for a generator, 1e9 / max(1, |b|) for a branch
    term(y) = -z gap(y) + (D/2) (gap(y) - mu/z)^2
    so its multiplier at y is  z+(y) = z + D (mu/z - gap(y))

Given the boundary's (theta_B, lambda_B) and mu, the region minimises: its cost + the terms + (1e-8/2) |p - p_now|^2 + lambda_B . (its Rlambda at B),
subject to balance at its interior buses. That is one linear system; no QP solver is needed.

### 4.3 Building a report, at the current (x, p, s, z)

1. For each limit: z0 = z - D gap(y_now) and z1 = D/z, so that z+ = z0 + mu z1 here. For each quantity: nu0 = z0_u - z0_l, nu1 = z1_u - z1_l, W = D_u + D_l.
2. For each free generator: give = 1 / (2 c2 + W + 1e-8).
3. The matrix K of 2x2 blocks. Each branch has M = [[W b^2, b], [b, 0]] (W = 0 if unrated): add M to K_ii and K_jj, and -M to K_ij and K_ji.
   Each free generator subtracts give from the (lambda, lambda) entry of its bus.
4. Two right-hand sides. Column 0 is (Rtheta, Rlambda) with nu = nu0, and q0 = Rp with nu0. Column 1 has Rtheta_i = sum of +-b nu1 and Rlambda = 0, and q1 = nu1.
   For each free generator add give q0 and give q1 to the lambda row of its bus, in columns 0 and 1.
5. Eliminate the interior (4.7): S = K_BB - K_BI K_II^-1 K_IB and [a g] = R_B - K_BI K_II^-1 R_I.
6. Keep the state and the factors under the number of the update just answered (0 for the opening).

The **report** is: its number; S (symmetric); a and g (2|B| each); the violation V from 4.5 (0 in the opening); its count of limits m; and the
checks of 4.6. It stands for "my boundary residual is S (x_B - base) + a + mu g". The base is the x_B of the update that it answers, which the
coordinator already has. **Keep this incremental form**: it refines rounding errors away each round, whereas S's entries are too large to multiply absolute angles.

### 4.4 The coordinator's step

Take each region's newest report, however old.

1. In the first update of an interval mu is 1000 (cold) or 3 (warm). After that:

       mu = clamp( clamp( 100 sum(V) / sum(m),  0.1 mu,  3 mu ),  1e-16,  1000 )

2. Scatter and add: A = sum of S_r, and r = sum of [ S_r (x - base_r) + a_r + mu g_r ]. The first term is 0 for a fresh report.
3. At each reference bus add 1 to A's (theta, theta) entry and theta to r's theta row. Add -1e-10 to its (lambda, lambda) entry, for islands with no free generator.
4. x = x - A^-1 r. Send each region its x_B, mu, and **the number of its report that was used**.

The step is a deterministic function of the signed reports and the last (x, mu), so replicas can recompute it. (Fix the order of
summation, and beware that Go fuses multiply-adds on some architectures.)

### 4.5 A region's answer

Go back to the state and factors of the report that was *used*, and forget older ones.

    dx_B = x_B - base
    dx_I = -K_II^-1 (R_I0 + mu R_I1 + K_IB dx_B)                 back-substitution
    dp   = give (dlambda_bus - q0 - mu q1)
    dy   = dp, or b (dtheta_from - dtheta_to)
    x += dx (copy x_B exactly);  p += dp
    s+ = gap(y_new);   z+ = z0 + mu z1 + D e dy                  either may be negative
    V  = sum over limits of max(0, -s+ z+)
    s  = max(s+, 0.1 s);   z = max(z+, 0.1 z)

Then compute the check and build the next report. That one rule also covers late and lost replies: a late region answers every update, and keeps the
states of its reports in flight (6 at a lag of 5). The coordinator does need each region's opening report; starting without one was not tested.

A region that is always late advances one step for each of its own round trips, so rounds grow about 2-4 times. At 100 ms a round that is
3-10 s; waiting 600 ms every round would be 8-15 s.

### 4.6 Stopping, refusing, and the results

The candidate of update t is x, p clipped to its limits, and nu = z+_u - z+_l. A region keeps the recent candidates. Its check of t (which needs its candidate of t-1) is:

| field | value |
|---|---|
| error | the largest of abs(min(s+, z+)) over its limits and abs(Rlambda) at its interior buses |
| price error | the largest abs(Rtheta_i) / deg_i at its interior buses, with deg_i the sum of abs(b) over its branches at i |
| boundary | Rtheta, Rlambda and deg at its boundary buses (3 floats a bus; deg is constant) |
| moved | the largest abs(dlambda), where dlambda = lambda_t - lambda_(t-1) at the buses it sees |
| gap, cost | the sum of abs(s+ z+); its cost without c0 (any lower bound on the total would do) |
| farkas | sum of dlambda_i Rlambda_i (p unclipped) - sum over limits of max(e w, 0) s+, where w = dlambda at a generator's bus, or nu_t - nu_(t-1) for a branch |
| ray | the largest of abs(w) and moved |

Once the coordinator has **every** region's check of one update t:

- **Solved** if every error <= 1e-3, every moved <= 3e-3, sum(gap) <= 5e-7 max(1, abs(sum(cost))), every price error <= 1e-4, and, after summing over regions at each
  boundary bus, abs(Rlambda) <= 5e-3 and abs(Rtheta)/deg <= 1e-4. The answer is candidate t. It is then the optimum of a problem whose limits, loads and offers differ by about those amounts.
  The LMP tolerance follows only in practice, not as a bound.
- **Infeasible** if max(ray) > 1 and sum(farkas) > 1e-3 max(ray). This is a Farkas certificate: at least sum(farkas)/max(ray) MW of violation is unavoidable. The largest abs(w) show where.
- Otherwise go on, and refuse at the round limit (200) or the deadline.

Each report repeats its checks of the last 8 updates. Without that, 400 regions losing 1% of replies would complete a set in only 2% of rounds. To save bytes, repeat only those not yet acknowledged.

The LMP is lambda. A branch's shadow price is nu, positive when it binds from->to, as in `docs/model.md`; list those above 1e-3. Because the
test uses the regions' own residuals, a skewed update that everyone receives alike should fail it too (not tested).

### 4.7 Factorisation

One routine serves regions and coordinator: **sparse LDL' with a fixed 2x2 pivot for each bus, minimum-degree order on the bus graph, and no pivot search.**
A pivot is [[h, b], [b, -g]] with h, g >= 0, so its determinant -hg - b^2 has no cancellation. A region stops after its interior buses, and what is left is S, a and g.
The pattern is fixed by the topology, so do the symbolic work once. Keep the matrix exactly symmetric by storing one triangle. All of section 1 used this, in float64, including grids with negative
reactances. With those a zero pivot is possible in principle (none occurred), so refuse on a non-finite value. The branch ceiling in 4.2 matters: 100 times higher, some stress runs stalled.

### 4.8 Starting

- **Cold:** x = 0, p mid-range, s = half the range for both limits, z = 1000/s, mu = 1000.
- **Warm** needs only the last saved solution (x, p and the branches' nu), so it survives a restart. With the *new* offers and limits, clip p, and take
  nu_g = lambda - 2 c2 p - c1. For each limit, with rho = 0.1 and mu = 3:

      t = max(gap, 0) - max(e nu, 0)/rho
      h = (abs(t) + sqrt(t^2 + 4 mu/rho)) / 2
      s = h if t > 0, else mu/(rho h);    z = mu/s

  Starting from a much smaller mu is slower and less safe.

## 5. Privacy

Offers and bus loads are never sent, but the reports are not information-free. S and a give a region's aggregate supply slope and net load as seen
from its boundary. In a 25-bus region with one marginal generator, or for a load at a boundary bus, a curious coordinator could work out much of it.
Document that as data minimisation, not secrecy.
