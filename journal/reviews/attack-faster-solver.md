# An attack on the faster solver and screening

This covers `internal/power` from 1a5fc764 to c1e7f278, by someone who wrote none of it. It found no wrong answer.

## Found

- **A witness could doubt an honest request for the central solve.** A large open round leaves its new pairs to the next, and a witness's try at a request did so too.
  It then cleared 12 pairs with ease, where the leader had failed on 17. Edge draw 3000449 shows that once every market counts as large.
  A witness now clears again, as it used to. `TestAWitnessLeavesNoPairOfALargeRequestForLater`
- **`docs/formats.md` still gave a grade as a `uint`,** after 56131cb1 made it a byte. The two differ for strengths of 15 GW and more. The document is mended.

## Tried, and held

Many paths begin only at large sizes. So a scratch copy lowered each threshold until the smallest pools took them:
work on several cores, a shortlist of one offer and a watch of four columns, the barrier, meshes, held regions by their networks,
pairs left for later, the crowded skeleton, a faint reach of 0.1, and offers weighed by their size. Each run below lowered some of those.

| run | result |
| --- | --- |
| 350 random pools by `solve`, and 24 by `drill` with a region absent | The judge passes all. |
| The race detector, on `solve` of the three full targets, and `drill` of `ring5-full` and `rts-gmlc-3-reserves` | No race. The judge passes the drills, and the solves of the two larger. |
| The race detector, on the tests of audits and the atlas, 39 of the coordinator's, and 80 hostile draws | No race. |
| The tests of `contingency` and `coordinator` | Only the first finding fails. |
| 500 hostile draws by bids, and 900 by the central solve, with vast figures and forged stand-ins | Each kind of ending is as frequent as with the usual thresholds, and none is a failure. |
| 2,000 buses with a large region and 10 switchings, on 1 and 5 cores | The same bytes, and the judge passes. |
| 40 seeds of `TestNoSightingHidesAPairWhateverARegionHasStated`, which is new | The screener finds just what brute force does. |

With the usual thresholds, two new grids of 9,000 buses gave the same bytes on 1 and 5 cores, and the judge passes both.
One has 400 regions. The other has a region of 3,000 buses, and every part of the market. Both have switchings and a shortage.
`activsg25k-400` also gave the same bytes, and passes.

Every changed test in the range is as strict as before. The one with a new workload is judged in [changed-tests-barrier](changed-tests-barrier.md).

## Only read

- A solved mesh is taken only if its edges, boundary and limit of work agree. A hostile one can at most evict another.
- The atlas gives out a patch only for the same skeleton, sheet and contingencies, and a screener counts the same work either way.
- `turnsOnLuck` needs a multiplier of 9e9 for its new case, and grants only the central solve, which any one region can bring about anyway.
- One absurd flow can stop a region's sightings from sparing any look until the network next changes. That costs only time.
- A region that a line does not fear is ruled out by the same bound as before.

Nothing was run on arm64, or above 25,000 buses. The barrier's fronts and `sparse/products.go` were run but not read, since their results are checked.

## The targets, at c1e7f278

- The judge passes `ring5-full`, `rts-gmlc-3-reserves` and `goc2000-40-full`, through `solve` and `drill`.
- It passes 2,000 pools of `scripts/check-pools --first 920000`.
- The exact reference finds no wrong price in 10,000 intervals, of seeds 930000 to 932499. The worst price is $0.000013 off the rule, and the worst output 0.02 W.
