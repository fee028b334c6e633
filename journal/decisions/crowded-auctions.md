# Auctions with hundreds of binding pairs

## The problem

A flat offer spans two millionths of a dollar, so a step of [the auction](auction.md) exchanges about one marginal offer, and a solve takes
thousands of steps. N-1 security multiplies the limits that bind. We made a *hard* workload from `synth --market` (9,000 buses, 40 regions), with
every `RATE_C` at 1.3 times `RATE_A`: about 400 pairs bind, and half of those are overloaded. The first N-1 prototype ran out of work on it, and refused it.

## Three options

- **Sprints** take steps on a shortlist of the 1,500 nearest offers, without the network. Surveys of the whole market correct them.
- **Stages** first clear markets in which offers span dollars, then cents. Overloaded pairs wait outside the factor meanwhile.
- **A scout** starts the auction from an interior-point solve. It lost, and is [auction/scout.patch](auction/scout.patch).

These figures are from the earlier prototype: seconds of solving for a warm interval, at the mean and at worst.

| workload, and binding limits | unchanged | sprints | sprints and stages | scout |
| --- | --- | --- | --- | --- |
| 4,000 regions, 50 to 99 | 4.00, 6.8 | 1.08, 2.1 | 1.20, 3.2 | 7.06, 53 |
| N-1, 104 to 140 | 0.56, 1.3 | 0.34, 0.8 | 0.26, 0.4 | 0.59, 1.9 |
| N-1, 243 to 330 | 1.60, 3.1 | 1.33, 3.0 | 0.66, 1.2 | 2.66, 5.6 |
| *hard*, 390 to 524 | refused | refused 1 of 12 | 1.47, 2.6 | refused 2 |

We kept sprints and stages. `tieline solve` now saves all of *hard*, with screening and seals, in 1.4 to 3.2 s for a warm interval and 6.7 s for the cold one.
That is one run on four busy cores.

## When the stages begin

The prototype skipped them if more curved offers were marginal than limits were binding. One region could switch them off that way, and so have *hard* refused.
The plan was to weigh that test by MW, but a region also chooses its MW. We tried rules that look at no bid. These are billions of multiplications, over all the
auctions of a workload; they do not depend on the machine.

| | never | the prototype's test | always | after 0.24 billion without |
| --- | --- | --- | --- | --- |
| `goc10000-400` | 0.03 | 0.24 | 0.24 | 0.05 |
| `goc10000-400-congested` | 0.67 | 3.68 | 3.68 | 0.69 |
| `goc10000-400-market`, with N-1 | 0.46 | 0.47 | 0.86 | 0.51 |
| synthetic, N-1, `RATE_C` twice `RATE_A` | 6.55 | 4.81 | 5.00 | 5.88 |

The last column won. It also showed that the prototype's test was wrong for honest pools: it made a congested grid five times dearer.

That was still not enough. On PGLib's `8387_pegase` with steps and ramps, 660 lines bind and no pair. A warm interval's auctions took 1.1 billion without stages
and 5.0 with. So the rule is now: **an auction that has pairs turns to the stages when 0.24 billion multiplications have not ended it.** A pool without
contingencies never pays for them, and the most that a region can do is to make them start.

## Two failures that were not about pairs

- **The budget followed the boundary buses.** On that same grid in 40 regions it was 2.5 billion, and a leader that knew no multipliers needed 5.9. It fell back on a central
  solve, after which it knew none again, so every warm interval took 6 to 9 s. The budget now counts the limits too, and they take 0.5 to 2.6 s. The cold interval still falls back.
- **Twelve auctions in 20,000 awkward intervals failed on their last digits.** We blamed the sprints, but twelve failed without them too. Each had found its answer,
  and then measured its prices as drifting by 1 to 5 times the 2e-14 that is allowed. Most of that was rounding in the measurement: the pulls at a bus all but cancel.
  That sum now has [fine parts](breakers.md), in the check and in the last refinement of the prices. None of those grids fails now, and no tolerance changed.
