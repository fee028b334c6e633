# One clock for the rounds

## The problem

The rounds had three stages and a rule for each way between them. Bids gave way to plain rounds after 15 rounds, or whenever a region chose,
and plain rounds to a central solve after 50. An agent that never settled could therefore make a warm interval take 52 rounds,
and each of its answers could be a second late. Meanwhile honest markets under `"method": "admm"` disclosed all their data
in 4 intervals of 60, only because stepped offers are slow under plain rounds.

## Two designs

Both have one clock, which each update states and each answer echoes. It takes a step when all regions have answered the last step and some
answer cannot end the interval. Plain rounds turn to bids at step 50, or after six steps of a cold start, and there is no way back.

- **One clock.** The eleventh step of bids asks for the central solve, and so does an auction that fails.
- **No central solve** ([the patch](one-clock/no-central-solve.patch)). From the seventh step of bids a region must settle, or send a *whole* report, with all its offers
  and lines. From the eleventh, all must. If an auction fails, the region with the strangest figures is left out.

Some step must demand everything. An honest region that has held anything back may need one more round, and looks just like a staller.

All the figures here are from the earlier prototypes, on commit 2c36cc6. The patch holds the surveys that gave them, which we did not keep in
the tree: they assert nothing. Times are the worst of three simulated runs, with ten regions and a 60 s deadline.

| one hostile agent | before | one clock | no central solve |
| --- | --- | --- | --- |
| most rounds of a warm interval | 52 | 12 | 13 |
| the same under `admm` | 52 | 62 | 60 |
| it never settles, and answers at once | 4.7 s | 1.2 s | 0.8 s |
| it also uses its slack | 33.8 s | 16.4 s | 9.6 s |
| it also declines to seal, and a leader stalls | 46.1 s | 30.1 s | 25.5 s |
| honest regions that send all their data, if it only stalls | all | all | none |
| the same, if its last word buys a fifth of the load | all | all | 11 to 100% |

| intervals | before | one clock | no central solve |
| --- | --- | --- | --- |
| 40,000 on awkward grids and markets | all right | all right | all right |
| 19,000 at the edge of feasibility | 11 fall back | 10 disclose | 10 all whole, **1 undecided** |
| 20,000 with absurd loads | 180 fall back, 1 without ending | 177 disclose | **23 leave out an honest region, 12 are mispriced** by up to 7 cents |
| 5,780 in which one region has wild figures | no other suffers | no other suffers | **4 leave out an honest region, 2 are lost** |
| 60 of a market under `admm` | 4 disclose | none | none |

## Decision

**One clock, with the central solve.** Doing without is faster against a staller and removes 251 lines, but it left honest regions out. In a central
solve the witnesses run each region's own checks before it is asked to sign. Without that, another's figures can spoil its rounding.
Whole reports also do not extend to N-1, since nobody can list every pair.

Ten steps of bids are enough. With N-1, none of 873 honest intervals took more than six.

A pool that has chosen plain rounds still has them alone, for 50 steps. Its opening reports may not start the clock later, or in a pool of
two one agent could draw the other's bids at once. Rounds that repeat a settled one take no step, so `min_rounds` can still hold a pool to 200.

## What we guessed wrong

- That doing without the central solve would keep the regions' data private. An agent can bid for the whole pool's load, offer as much, and cancel
  both. On seven markets the others then showed 68 to 100% of their held offers and 10 to 100% of their buses' loads, with no fallback and nobody named.
- That one clock would remove a timer. The hurry must stay, since twelve slow answers need not fit a short deadline.
- That wider windows would save rounds cheaply. One of $1 saves 0.6 of 3.4 rounds, and shows 14% of the held offers in place of 10.5%.

## The details, in format 3

[The market page](../../docs/model.md#the-decomposition) has the mathematics. A report describes its region's supply in one of three ways. A count of **steps** takes an interval down this table, and never back.

| | the region sends | at steps | rounds |
| --- | --- | --- | --- |
| **ADMM rounds** | one straight-line model of all its supply, from offers that are blurred unless the price is near them | up to 50 | 5 to 25 |
| **bids** | the offers that are near their bus's price or that want to move, and sums of the rest | 51 to 60 | 1 to 4 |
| **a central solve** | all its data | 61; or at once if the market cannot be cleared, if converged bids end in a close call, or [time is short](../../docs/absence.md#who-is-left-out) | 2 |

The count starts at 50, or at 47 from a cold start, when the regions know no prices (44 if the pool has a fixed window). If the pool's `method` is `admm` it starts at 0.
It jumps to 50 once the ADMM rounds have all but converged, so none of those is ever the last.
It moves on only when all regions have answered the present step and some answer cannot end the interval, so neither a straggler nor a leader can run it down.
Within an interval a region may only add offers and lines, and one that contradicts its own bids is left out.

A witness countersigns a request for the central solve only if it would have asked too, or if every region has converged in a round of bids that could not be the last.
It also does if a pair with an LODF over 10 has a price, since whether such a market can be cleared exactly is [a matter of luck](../bugs/inputs/honest-request-doubted.md).

Before a dispatch, each replica searches the answers for a **close call**: a limit of any kind that has no price and is as good as full, whether or not the round had it, or priced limits that
the marginal offers cannot move apart. Twins whose prices are in the order of their relaxations do not count. The leader asks for the central solve if it finds one within 2.4 mW. A witness refuses the dispatch within 2 mW, and grants the request within 2.8 mW. Neither verdict names anybody.

**Solving is bounded.** The solver counts its work, and stops when that comes to the time that is left. An ordinary round gets a sixteenth of that time, or up to a quarter in a
very large pool, and then asks for the central solve. That is an [interior-point method](central-solve.md) on the whole network, which takes 20 to 100 sparse factorisations however many limits
bind. A region is left out for it by each replica on the strength of its own try: if its own lines are meshed far beyond any real grid's; if the solve fails with that region present, and gives an answer with it held;
if the solve has used half the time, its lines have brought new N-1 pairs at a dozen screenings, and a solve with it held is quick; or if the solve has used half the time, and most of its N-1 pairs are on that region's branches, over three for each,
of which over two are for its own outages.
