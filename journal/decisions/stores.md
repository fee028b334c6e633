# A battery has a state of charge

**The problem.** On an evening of RTS-GMLC, run as a new user would, a battery of 150 MWh was dispatched for 300. It was a generator with `pmin < 0 < pmax`, and nothing counted its energy.

[The manual](../../docs/stores.md) has the rules, and [look-ahead](look-ahead.md) says why they concern one interval. This entry is about how they are built.

## What was chosen

| question | chosen | what lost |
| --- | --- | --- |
| Who knows of stores? | One function, `storage.Offer`, which the agent, `solve`, a rerun and an export's check all call. It leaves an ordinary generator. | A row of energy in the market: every solver and check would change, for no other answer in a single interval. |
| Where is the energy kept? | In the dispatch. An absent region's part repeats its `mwh`, `mw` and `covered`, so the dispatch in force is all that an agent with an empty disk needs, after any absence. | On the agent's disk or in its vault: a second truth, which a standby or an old disk could contradict. |
| How is `adder_cost` found? | The cost of the summed and clipped curve, less that of the store's own offer. | Integrating the adder: a second piece of arithmetic, which has to repeat the clipping. |
| Is `e` rounded before use? | Yes, to the six decimals that are published. A held region's offer can then be made again from its part alone. | |
| What if a store's inputs are at odds? | A change that brings that about is turned away. If an amendment does, the store is bid at 0 MW. | Sitting out: the whole region would be held, with the battery at its last MW. |
| The encodings | Each new field comes after a mark that no count can be, and only if it is there. A pool with no store signs the same bytes, and older vaults read as they are. | |
| After a lost vault | A region awaits `stores` and `worth` only if it has shown a store. | Awaiting them everywhere would stop feeds that have never heard of them. |

**A wrong guess.** We first checked `min_mwh ≤ max_mwh` in each entry. But the entry that is bid joins figures from several intervals, so two good requests could cross, pass the check of stores, and make the region sit out. A test found that.
Now an entry is held only to ranges, and all that concerns two figures is in `Store.Check`.

## What a liar could do

- **A leader** cannot change either figure. Both are in the digest of a region's quantities, which that region endorses, and which the auditors compare with the last dispatch's while it is absent.
  It can have an interval refused, which loses a reading and leaves a store at its last MW, as it leaves every unit.
- **An agent** can publish any `mwh` up to 10⁸ for its own generators, and any `adder_cost`. That is no more than it could do by a false reading or offer. No price or payment follows from them.
  An export shows up an `mwh` that is not the reading, and an `adder_cost` that is not the worth's. A rerun shows up an energy that was carried wrongly.
- **A former owner's** last `mwh` is where a store starts with its next, until that one gives a reading.
- **An agent that goes silent** leaves the pool counting on a battery that may be empty. Nobody else knows its bounds, so the console only marks it.

## Speed

`activsg70k-400`, with 3,000 stores that have 5% of its load, from [add_stores.py](stores/add_stores.py). A quarter of them hold half an hour, and the grid is short, so many run empty within the run.
The aim was a warm interval at most a fifth slower.

Drills on 32 cores, with agents on 10 Mbit/s. Each figure is the median of three runs, which took turns. The seed of the stores was new.

| interval | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | mean of the warm ones, and its range |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no store, seconds | 5.73 | 1.91 | 1.84 | 2.57 | 1.74 | 4.80 | 2.70 | 4.80 | 2.91; 2.84 to 3.17 |
| rounds | 11 | 3 | 3 | 2 | 2 | 4 | 2 | 4 | |
| 3,000 stores, seconds | 5.67 | 1.96 | 2.26 | 3.38 | 2.55 | 5.14 | 2.87 | 3.78 | 3.13; 3.07 to 3.22 |
| rounds | 11 | 3 | 4 | 4 | 4 | 5 | 3 | 4 | |

**So the mean is 8% slower, but three of the seven are 23 to 47% slower.** It is the rounds that cost. Stores that run empty move prices further than the loads do, and a few of the 400 regions then lack an offer or a pair.

| in `solve`, with other stores | rounds before the final one, in intervals 2 to 8 | mean |
| --- | --- | --- |
| no store | 2, 2, 1, 1, 3, 1, 3 | 1.86 |
| stores, as first built | 3, 2, 4, 3, 4, 2, 3 | 3.00 |
| **a store that has been shown is [bid again](bid-again.md), though its curve has moved** | 2, 2, 3, 3, 4, 2, 3 | 2.71 |
| every store is always bid | 2, 2, 3, 2, and no more were run | |

The last lost because it shows the exact offers of stores that no price has come near. Before the third row, the quiet drills of intervals 2 to 5 were 30% slower with stores; with it they are 26% slower, on another seed.

**Timed again** at c53d444b, on another new seed, with no change to the bidding. Each figure is the median of three drills on 32 cores, which took turns.

| interval | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | mean of the warm ones, and its range |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no store, seconds | 5.58 | 1.87 | 1.80 | 2.64 | 1.76 | 4.88 | 2.59 | 4.56 | 2.87; 2.75 to 3.08 |
| rounds | 11 | 3 | 3 | 2 | 2 | 4 | 2 | 4 | |
| 3,000 stores, seconds | 5.61 | 1.88 | 2.17 | 2.89 | 1.81 | 4.78 | 2.18 | 3.17 | 2.68; 2.65 to 2.76 |
| rounds | 11 | 3 | 4 | 4 | 3 | 4 | 3 | 4 | |

Here the mean is 6% faster, and the worst interval 21% slower. So the figure depends on where the stores are. They also relieve the shortage, which makes the leader's work lighter.

**A third timing,** at a71e1d42 and in the same way, had the new seed 418273. The mean was 2% faster, and the worst interval 12% slower.

| interval | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | mean of the warm ones, and its range |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no store, seconds | 4.00 | 1.70 | 1.63 | 2.52 | 1.84 | 4.66 | 2.18 | 4.49 | 2.73; 2.62 to 2.83 |
| 3,000 stores, seconds | 4.14 | 1.86 | 1.63 | 2.81 | 1.95 | 4.24 | 2.25 | 3.85 | 2.66; 2.62 to 2.72 |

**What the extra rounds are for.** We listed what each round of `solve` lacked in intervals 2 to 5, on a third seed. A first round lacked 3 to 20 offers: stores that had never been shown, shortages, and other units.
Each second round that was not the last lacked one pair, in one region. No round lacked only stores' offers, so to bid every store would have saved none by itself. A grid without stores is simply stiller: two of its four intervals lacked nothing.

## What was judged

The outside judge passed `rts-gmlc-3-stores` in `solve` and in a drill, and 34 workloads from `scripts/make-stores`, of 5 to 2,000 buses. Ten of those were drills, with absences, refusals, undispatched regions and lost disks among them.

None of those ended in a central solve until we forced one, and that found **a second wrong guess.** We had added the stores' figures to `check.OutputsAgree`. But a central solve's result is compared with one that is made from
the disclosure, which has no energies, so every such interval was refused. Those figures are the region's word, and no check of a round reads them.

**A failure that is not of the stores.** `make-stores --faults` sets a deadline of 12 s, so the patience is 1.5 s. With 40 regions its `kill` empties the disks of a process of ten, and on a busy machine those were back after 1.8 s.
They were left out, which the judge does not allow for a fault of 0.5 s. 6b98f595 does the same. With the usual deadline they are covered.
On a quiet machine the judge passes three such drills of `goc2000-40-market`: seed 884108, which had failed, and the new seeds 552901 and 552902.
