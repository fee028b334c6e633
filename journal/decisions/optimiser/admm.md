# ADMM for the distributed DC-OPF: findings

**Use variable-metric price-space ADMM (`admm.py`, method 3c).** On the 8,000-10,000-bus grids it stops by its own rule in
13-23 rounds cold and 8-21 warm, at 40 or 400 regions, with one set of parameters and no floor on `c2`. Every fixed-penalty
ADMM tried misses the 200-round target on the congested big grids. What matters is a penalty per generator that adapts each
round, with the network handled exactly by the coordinator.

    /usr/bin/python3 admm.py pglib_opf_case10000_goc.m 400 --warm 3 --drop 0.01     # also --stale, -v, or a regions.csv

## 1. Measurements

Tolerance: cost gap <= 1e-6; balance and overload <= 0.01 MW, from a full power flow of the dispatch; every LMP within $0.01
of my sparse interior-point reference (`common.py`). Buses whose LMP is not unique are left out of the LMP test (8 on 8387,
none on the other seven). **A cell `a/b` is the first round within tolerance / the round at which the method's own stopping
rule fired.** Rounds count updates sent; add one uplink to open the interval, and the final signing. Partitions:
`gpmetis -seed=1`. Each cell is one run. Names: 2000, 10000, 9591 are pglib `_goc`; `api` is the congested variant;
activ10k is ACTIVSg10k; 8387 is pglib `8387_pegase`.

| | 2000 | 2000api | 10000 | 10000api | 9591 | 9591api | activ10k | 8387 |
|---|---|---|---|---|---|---|---|---|
| movable generators | 238 | 238 | 2016 | 2016 | 365 | 363 | 926 | 1822 |
| of which c2 = 0 | 116 | 116 | 1505 | 1505 | 310 | 308 | 6 | 1822 |
| binding lines | 1 | 46 | 3 | 304 | 0 | 39 | 0 | 686 |

### 1.1 Method 3c, the recommendation (separate region and coordinator objects, messages only)

| scenario | regions | 2000 | 2000api | 10000 | 10000api | 9591 | 9591api | activ10k | 8387 |
|---|---|---|---|---|---|---|---|---|---|
| cold | 40 | 9/11 | 12/14 | 16/17 | 17/18 | 14/15 | 15/16 | 13/13 | 22/23 |
| cold | 400 | 9/11 | 11/13 | 17/18 | 16/18 | 14/15 | 16/17 | 13/13 | 17/18 |
| cold, c2 >= 1e-3 | 40 | 10/13 | 11/14 | 15/16 | 16/17 | 14/15 | 15/15 | 13/13 | 15/15 |
| cold, c2 >= 1e-3 | 400 | 10/13 | 12/15 | 15/16 | 16/19 | 14/15 | 15/15 | 13/13 | 12/13 |
| warm | 40 | 5/6 | 5/6 | 9/10 | 14/15 | 7/8 | 15/16 | 8/9 | 10/11 |
| warm | 400 | 5/6 | 5/6 | 9/10 | 14/15 | 7/8 | 20/21 | 8/9 | 10/11 |
| cold, 1% dropped | 40 | 9/13 | 12/13 | 17/18 | 18/18 | 14/15 | 15/17 | 11/14 | 22/23 |
| cold, 1% dropped | 400 | 9/12 | 11/14 | 17/18 | 16/20 | 15/17 | 16/18 | 12/14 | 19/20 |
| warm, 1% dropped | 40 | 5/6 | 5/6 | 9/10 | 14/15 | 7/8 | 16/17 | 8/10 | 9/11 |
| warm, 1% dropped | 400 | 5/8 | 5/7 | 9/11 | 14/16 | 7/9 | 18/20 | 8/10 | 10/12 |
| cold, one region 5 late | 40 | 22/33 | 35/46 | 40/51 | 45/62 | 34/45 | 53/64 | 31/45 | 73/81 |
| cold, one region 5 late | 400 | 11/22 | 25/36 | 60/71 | 25/30 | 24/35 | 49/65 | 28/36 | 31/36 |
| warm, one region 5 late | 40 | 8/19 | 14/20 | 10/19 | 18/26 | 31/43 | 72/86 | 22/31 | 20/27 |
| warm, one region 5 late | 400 | 5/15 | 8/18 | 12/19 | 14/20 | 37/43 | 63/75 | 11/30 | 10/18 |

Worst final errors over these 112 runs: gap 3e-9, violation 9e-5 MW, LMP $5e-5.
*Warm*: every load moves by 1% x (a system-wide ±0.5 + U(-1,1) per area + U(-1,1) per bus). *Late*: the worst region, the one with
most marginal generators, has every reply delayed by 5 rounds; only its opening reply is waited for. *Dropped*: the last reply is reused.

**Sweep.** Every pglib typical and api case of 1,300 buses or more that my reference could solve, plus MATPOWER's 9241 and 13659
pegase: 73 grids, at 40 and 400 regions (`logs/sweep.log`).
- Cold: 146 of 146 within tolerance; rounds median 17, 90th percentile 23, worst 36. Parameters were tuned on this set.
- Warm with 1% dropped (run once; the warm-start parameters had been tuned on 7 of these grids): 141 of 142; median 11, 90th percentile 17, worst 24.
  **The miss:** `3970_goc__api`, 40 regions, stopped with an LMP $0.14 off. That load change moves an LMP by $389,000/MWh, and
  1e-6 MW of rounding shows in the prices. Two grids were left out because the reference failed on the changed load.
- Also left out: `1803_snem` (a zero reactance) and the infeasible `10192_epigrids`, `1951_rte__api`, `2868_rte__api`
  (an LP needs 17.3, 1.6 and 2.5 MW of overload). The method refused those three at rounds 26, 3 and 2.
  `10192_epigrids__api` defeated the reference and was not examined.

**Odd inputs** (`edge.py`, `logs/edge.log`): one single region, random bus assignment, regions in many pieces, one region with
60% of the buses, two islands, and a warm start with offers moved ±10% and the three largest units out: 11-19 rounds, all within
tolerance. (That offer change on 9591api was refused, and the reference failed on it too.)

**Cost of a round** (numpy, one core, shared machine; reply = `a` and half of `W` as float64; `logs/timing.log`):

| grid | coordinator ms, median (max), 40 / 400 regions | reply KB, mean (max), 40 / 400 regions |
|---|---|---|
| 9591 | 6 (8) / 27 (32) | 5.1 (11) / 0.8 (2.2) |
| 10000 | 6 (9) / 35 (96) | 3.4 (7.9) / 0.6 (1.5) |
| 9591api | 13 (37) / 52 (130) | 6.9 (18) / 0.8 (2.6) |
| 10000api | 79 (109) / 211 (305) | 8.7 (23) / 0.7 (2.0) |
| 8387 | 403 (2552) / 675 (3014) | 25 (85) / 0.9 (4.0) |

### 1.2 The other methods (cold, costs as they are)

| method | regions | 2000 | 2000api | 10000 | 10000api | 9591 | 9591api | activ10k | 8387 |
|---|---|---|---|---|---|---|---|---|---|
| 1 textbook consensus | 40 and 400 | >2000 | >2000 | >2000 | >2000 | >2000 | >2000 | >2000 | >2000 |
| 2a Kron projection, fixed matrix penalties | 40 and 400 | >200 | >200 | >200 | >200 | >200 | >200 | >200 | not run |
| 2b Kron projection, adaptive penalty per generator and line | any* | 11/13 | 21/22 | 22/22 | 28/28 | 16/16 | 34/34 | 12/12 | failed |
| 3a price space, fixed metric (best of 3) | 40* | 50/74 | 99/155 | >200 | >200 | 187/- | >200 | 81/146 | not run |
| 4 = 3a + Anderson, memory 10 (best of 2) | 40* | 21/24 | 95/103 | >200 | >200 | 70/71 | >200 | 46/54 | not run |
| 3b price space, slope x3 if free, /3 at a limit | 40* | 11/11 | 16/17 | 21/22 | 26/27 | 23/24 | 20/20 | 12/13 | not run |

\* Simulated in one piece (`lab2.py`, `lab3.py`), with a looser stopping rule than 3c. 2b's iterates do not depend on the partition;
in `lab3.py` it only sets how many lines are reported per round. 2b needs only one sparse linear solve at the coordinator, but
none of the 7 settings tried met the tolerance on 8387, and it was lightly tuned. I built no separate polishing round: the
adaptive metric already ends as an active-set step.

Method 1 (`m1_consensus.py`; exact local QPs, flat start). No rho converges, so "best" is the smallest worst error at the cap
among those tried (1e4 to 1e8 $/h/rad^2 where 9). As a check of the code, it converges on case118 with 4 regions in 2,010 rounds.

| grid | regions | rho (values tried) | round 200: gap / MW / LMP $ | round 2,000 |
|---|---|---|---|---|
| 10000 | 40 | 1e+06 (9) | 2e-02 / 1.1e+04 / 76 | 1e-02 / 120 / 69 |
| 10000 | 400 | 1e+07 (9) | 2e-02 / 1.4e+04 / 100 | 8e-02 / 2300 / 86 |
| 10000api | 40 | 1e+07 (1) | 1e-01 / 4100 / 600 | 5e-02 / 270 / 310 |
| 10000api | 400 | 1e+07 (1) | 6e-01 / 8e+04 / 560 | 7e-02 / 5000 / 690 |
| 2000 | 40 | 1e+07 (9) | 1e-01 / 3900 / 590 | 3e-02 / 110 / 49 |
| 2000 | 400 | 3e+07 (9) | 4e-01 / 1.5e+04 / 810 | 9e-02 / 910 / 270 |
| 2000api | 40 | 1e+07 (1) | 3e-02 / 2600 / 2700 | 2e-02 / 29 / 320 |
| 2000api | 400 | 1e+07 (1) | 7e-01 / 3.5e+04 / 320 | 2e-02 / 1100 / 790 |
| 8387 | 40 | 1e+07 (1) | 7e-02 / 2300 / 130 | 8e-03 / 1500 / 130 |
| 8387 | 400 | 1e+07 (1) | 7e-01 / 1e+05 / 250 | 2e-01 / 3.5e+04 / 130 |
| 9591 | 40 | 1e+07 (3) | 2e-01 / 7700 / 120 | 2e-02 / 55 / 59 |
| 9591 | 400 | 1e+07 (1) | 4e-01 / 1.8e+04 / 490 | 8e-02 / 3900 / 170 |
| 9591api | 40 | 1e+07 (1) | 1e-01 / 4700 / 4500 | 2e-03 / 820 / 1500 |
| 9591api | 400 | 1e+07 (1) | 3e-01 / 2.3e+04 / 5600 | 7e-02 / 1800 / 4500 |
| activ10k | 40 | 1e+06 (3) | 3e-01 / 4.5e+04 / 97 | 1e-02 / 490 / 23 |
| activ10k | 400 | 1e+07 (1) | 4e-01 / 5e+04 / 790 | 3e-02 / 5500 / 76 |

Method 2a (`m2_fixed.py`): boundary injections penalised by `(T D T')^-1`, angles by `K' w K`, exact local QPs.

| grid | regions | best setting (settings tried) | round 200: gap / MW / LMP $ |
|---|---|---|---|
| 10000 | 40 | scale 10.0 w 0.03 (7) | 5e-04 / 5.3 / 42 |
| 10000 | 400 | scale 10.0 w 1.0 (2) | 5e-04 / 44 / 4.2 |
| 10000api | 40 | scale 10.0 w 1.0 (2) | 3e-04 / 36 / 9.3 |
| 10000api | 400 | scale 10.0 w 1.0 (2) | 1e-03 / 40 / 180 |
| 2000 | 40 | scale 10.0 w 1.0 (7) | 6e-05 / 1.2 / 0.38 |
| 2000 | 400 | scale 10.0 w 1.0 (2) | 3e-04 / 6.4 / 0.19 |
| 2000api | 40 | scale 10.0 w 1.0 (7) | 9e-05 / 1.1 / 3.2 |
| 2000api | 400 | scale 10.0 w 1.0 (2) | 3e-04 / 4.1 / 11 |
| 9591 | 40 | scale 10.0 w 1.0 (2) | 1e-04 / 2.7 / 0.3 |
| 9591 | 400 | scale 10.0 w 1.0 (2) | 9e-05 / 2.6 / 0.63 |
| 9591api | 40 | scale 10.0 w 10.0 (2) | 1e-02 / 190 / 1200 |
| 9591api | 400 | scale 10.0 w 10.0 (2) | 1e-02 / 290 / 1000 |
| activ10k | 40 | scale 10.0 w 1.0 (2) | 1e-04 / 5.6 / 0.35 |
| activ10k | 400 | scale 10.0 w 1.0 (2) | 3e-05 / 6.8 / 3.3 |

## 2. The mathematics of method 3c

Split the problem into "each generator is on its offer curve" and "the network is feasible", and run ADMM between the two with a
penalty `1/d_g` for each generator. In market terms: each generator stands in as a straight supply line `p + d (price - y)`
through a point `(p, y)` of its true curve; regions sum these lines at their boundary; the coordinator clears that market exactly;
generators slide back onto their curves and adjust `d`. **Regions need no QP solver.** Units are MW, $/MWh and radians.

### 2.1 Once per topology

A branch has `b = baseMVA/(x tap)` and `f0 = -b shift`, and carries `b (theta_from - theta_to) + f0`, within `±F`. A *tie* joins two
regions and belongs to the coordinator. A region's *boundary* buses (set `B`, `nb` of them) are its ends of ties; a connected piece
of a region with no tie promotes any one bus. The rest are interior (`I`). From its internal lines only, with incidence matrix `E`
(+1 from, -1 to), `Bf = diag(b) E` and `L = E' Bf`:

    Z(v) = L_II^-1 v_I on I, 0 on B          sparse factor; L_II may be indefinite (negative x), so LDL' or LU, not Cholesky
    T    = [ identity on B | -L_BI L_II^-1 ]  nb x n, dense: bus injections -> equivalent boundary injections
    S_r  = T L[:,B]                           nb x nb; sent to the coordinator with the boundary bus numbers
    inj(p) = (p summed by bus) - PD - GS - E' f0

For an internal line `l`: `k_l = Bf_l T'` (length nb) and `h_l = Z(Bf_l')'` (length n), so that its flow is `k_l theta_B + h_l inj + f0_l`.

The coordinator forms `S = blockdiag(S_r) + Et' diag(b) Et` (`Et` is the ties' incidence), finds its islands, grounds one bus in
each, and factors it **once**. `S^-1` below is that solve, with 0 at grounded buses. `S` had 706-1,332 rows at 40 regions and
3,392-4,913 at 400.

### 2.2 Region state and reply

Per generator: `h = 2 c2`, `span = clip(pmax - pmin, 1e-9, 1000)`, neutral slope `n = 1/(h + 10/span)`, and the state `(p, y, d)`.
A generator with `pmin = pmax` is *fixed*: take its `d` as 0 in `a` and `W`, and its `gap` as 0 in 2.4.
Per region: an ordered *watch list* of `w` internal lines, which only grows within an interval.

- **Cold start:** `p = clip(0, pmin + span/2, pmax - span/2)`, `y = c1 + h p`, `d = n`, empty watch list.
- **Warm start:** the last saved `p` (clipped to the new limits) and `y`; `d = min(clip(d, n/10, 10 n), 1/(h + 1e-6))`; keep the
  watched lines that were more than 90% loaded.

With `V = [T ; h_l for each watched l]`, which is `(nb+w) x n`, and `Vg` its columns at the generators' buses, **reply k** holds:

| field | size | value |
|---|---|---|
| `a` | nb+w | `V inj(p - d y)`, plus `f0_l` in the lines' entries |
| `W` | (nb+w)^2, symmetric | `Vg diag(d) Vg'` |
| lines | w x (nb+2) | branch id, `F_l`, `k_l` (constant, so need be sent only until acknowledged) |
| `ngen` | 1 | the number of movable generators |
| residuals | 4 a round | those of 2.4, repeated for the last 16 rounds so that a lost reply does not delay the stop |

At prices `xi` the region's model yields `u = a + W xi`: nb boundary injections, then w local parts of flows. Reply 0 opens the
interval, and the coordinator needs one from every region. The region keeps `(p, y, d, V)` for each reply that it has sent.

### 2.3 Coordinator, round k

Take each region's newest reply, whatever its age. Stack them into `a` and a block-diagonal `W`, and add `-Et' f0` to the boundary
entries of `a`. Write `u = (q, e)`, the boundary and line parts. There are three kinds of row, each linear in `u`:

    island balance:  sum of q over the island         = 0
    tie:             b (theta_from - theta_to) + f0   within ±F       where theta = S^-1 q
    watched line:    k_l theta + e_l                  within ±F

Row `j` is `A_j u + const`. For a line or tie, `A_j` is `S^-1 k_j` on the boundary entries (one sparse solve; a tie's `k_j` is `+b, -b`),
plus a 1 on a watched line's own entry. With `xi = -A' mu` and `g = rows(a + W xi)`, find `mu` such that the balance rows are 0,
`|g_j| <= F_j`, and `g_j = F_j sign(mu_j)` wherever `mu_j != 0`. This is a convex QP with Hessian `Q = A W A'`. Never form `Q` over
all rows; use a working set:

1. Working set = the balance rows and the rows whose `mu` was non-zero last round (or last interval), at those values. Form their `A`, `Q` and `xi`.
2. Compute `u = a + W xi`, `theta`, and `g` for **all** rows, with one sparse solve. `new` = rows outside the set with `|g| - F > 1e-5`.
   Finish on the third evaluation in a row with no `new` (the extra two are iterative refinement), or after 60 passes.
3. Except on the first pass, add the 100 rows of `new` with the largest `(|g| - F)/F`, extending `A` and `Q`.
4. Solve the small problem below from `mu0 = mu`, with `P = Q + diag(1e-12 Q_jj + 1e-12)`. Then `xi += A'(mu0 - mu)`. Go to 2.

*Small problem* (`solve_dual`), with `G(mu) = g - P (mu - mu0)`. The active set holds the balance rows (`s = 0`) and the rows with
`mu != 0` (`s = sign mu`). Repeat, at most `4 m + 200` times for `m` rows:

- Solve `P_act step = (G - s F)_act`.
- If some `mu_j + step_j` would take the sign opposite to `s_j`, move only as far as the first such zero and drop that row.
- Otherwise take the whole step, and add the inactive row with the largest `(|G| - F)/sqrt(P_jj)` among those with
  `|G| - F > 1e-7`, with `s = sign G`. If there is none, finish.

Keep a Cholesky factor of `P_act`: a triangular solve adds a row, Givens rotations drop one, and a squared pivot is floored at
`1e-14 P_jj`. Parallel and series lines make `Q` singular; the diagonal term and the floor cope with that. `qp2.c` is this routine
in about 25 lines of C (one island); the tables used it for speed, while `timing.py` and `edge.py` used the Python one.

Record `own_error_k` from the last evaluation: the largest of `|g| - F` over all rows and `||g| - F|` over rows with `mu != 0`.

*The scale `eps`* starts at 1000 cold or 30 warm. Before each round, over the newest replies other than reply 0 (unchanged if none):
`eps = max(sum(energy)/sum(ngen), eps/10, 1e-20)`.

**Update k for region r:** `k`; `based_on`, the number of r's reply that was used; r's slice of `xi` (nb+w); r's slice of `theta` (nb); `eps`.

### 2.4 Region, on update k

Use the stored `(p, y, d, V)` **of reply `based_on`**, not the newest. That is all the straggler handling there is.

    lmp  = V' xi                            all its buses;  price = lmp at the generator's bus
    gap  = price - y ;   z = p + d gap      z is what the coordinator has scheduled
    flow = Bf (T' theta + Z(inj(z))) + f0   append unwatched lines with |flow| - F > 1e-4 to the watch list, the
                                            largest (|flow| - F)/F first, at most max(20, buses/20) a round
    aim  = price + d h gap   if pmin < p < pmax,   else price
    p+   = clip(p + d (aim - c1 - h p)/(1 + d h), pmin, pmax)
    y+   = c1 + h p+         if pmin < p+ < pmax,  else aim + (p - p+)/d

With `aim = price` this is the textbook ADMM step; the extra term is an over-relaxation that lands a marginal generator exactly on
`z`. Keep the formulas in this form: computing `y+` from `(z - p+)/d` leaves rounding noise that stops the stopping rule from firing.

    residuals:  mw = sum |p+ - z|     price = max |y+ - price|     energy = sum (p+ - z)^2/d     overload = max(0, |flow| - F)

    room = min(p+ - pmin, pmax - p+) ;   margin = y+ - c1 - h p+
    want = max(1/(h + eps/room^2), n)   if room > 0,   else   min(eps/margin^2, n)       (add 1e-30 to each square)
    f    = 10^(min(1, 100/k)^2)
    d+   = clip(clip(want, d/f, d f), 1e-7, 1/(h + 1e-6))

Store `(p+, y+, d+)` and send reply k. Letting `d` move back towards `n` faster than x10 a round made one grid wander for 66 rounds.

### 2.5 Stopping, results and refusal

Stop at a round `k` for which every region's residuals have arrived and

    sum(mw) <= 1e-4      max(price) <= 1e-6      max(overload, own_error_k) <= 1e-3

The dispatch is `p+` of round k, which is exactly within its limits. The LMPs are `V' xi` of round k. A branch's shadow price is
`mu_j`, positive when it binds from->to, as in `docs/model.md`. The rule is a backward-error certificate: the result is optimal for offers
changed by at most 1e-6 $/MWh, loads changed by 1e-4 MW in total, and limits changed by 1e-3 MW. It is not a forward bound on LMPs.
Do not loosen it: 1e-3 MW with 1e-5 $/MWh let 2 of 146 runs stop early with LMPs off by up to $0.9, and even this rule did so once
($0.1, `2736sp_k__api`) in about 730 tuning runs with other parameters.

Refuse at the round cap, or when any `|mu| >= 1e12` or is NaN. The coordinator's problem is a relaxation of the true one, so its being
infeasible means that the true one is. After a refusal, start cold.

## 3. What is not settled

- **No proof of speed.** While the metric adapts, this is a heuristic. `f` tends to 1 after round 100, so the metric's changes are summable,
  which is the usual condition for variable-metric ADMM to converge; I have not proved it with the over-relaxation or with stale replies.
  No feasible run of the final code reached round 100, so that safeguard is untested.
- **Privacy is by aggregation only.** No offer or load is sent, but `W` tends to the marginal generators' `1/(2 c2)`, and `a` and `W` over
  several rounds could reveal the offers of a region with few generators. Each watched line reveals one more sum of injections.
- **Heavy congestion loads the coordinator.** With hundreds of binding lines, its dense work (about rows^2 x boundary buses) exceeds
  the 100 ms WAN round. It is mostly matrix products, so spread it over cores in Go.
- **Replies hold a matrix**, up to 85 KB, which has to be hashed and signed, and replicated if replicas recompute the update.
- **A region that never answers** blocks the stop, as it should. Pinning it (`W = 0`, `a` from its last saved dispatch) is the natural way
  to go on without it; I did not test that, nor branch outages between warm intervals (they need a new `S_r` and a new factor of `S`).
- Line limits are hard. If an overloaded grid should be priced rather than refused, `|mu|` needs a cap; not built.
