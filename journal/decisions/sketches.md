# A cold start by sketches

*Its cells and windows [have since changed](#what-they-gave-away).*

**The problem.** A cold interval played 8 to 11 rounds before its final one, and [every way of cutting the ADMM rounds](cold-start.md#why-there-are-still-ten-rounds) showed more offers.

## What the rounds learnt

We printed each round's bids, lines and pairs with `internal/lab/scale -trace`, for `forty` on seed 302145.

| rounds | what they learnt |
| --- | --- |
| 1 | the flows with no limit inside a region, and so 1,564 of the 9,444 lines |
| 2 to 5 | the prices of a market without pairs. With 1,180 pairs binding, prices end between -$4,781 and $9,458, so none of that was of use. |
| 6 | the pairs |
| 7 to 9 | the real prices, through aggregates that put a whole region's units in a few sums. Those overshot, and drew out 28,000 shortages. |
| 10 | nothing: it closed |

A region has two things to learn: which limits matter, and which of its offers are near the prices under those. ADMM needs several rounds to learn what one auction does,
and its only merit here is that it works from offers that are blurred to $1. **An auction can be given those too.**

**The floor** is three rounds: one for the flows, one for the prices under the limits that those break, and one with exact offers. Each further generation of limits adds one.

## What was built

A region that knows no prices opens with a **sketch** (`region/sketch.go`). It bids each generator as a line across the cells that hide its offer, and a curve as up to eight such lines.
It screens its lines and pairs in every answer. After two rounds it starts a new book of exact bids, from the outputs and prices of the second.

No message has changed. A sketch is a report with bids whose clock is short of `BidStep`. Its bids may only grow, like any, but for that one step. No round with a sketch can be closing, and a sketch is not held to the offer cap.
A region whose sketch is too much for its line takes two ADMM rounds instead.

## What it gains

Rounds before the final one, and the exact offers of generators in the last, in one process. The last four columns are the options.

| grid | before | **two rounds; 8 windows** | two; 1 window | two; all | three; 1 window | three; all |
| --- | --- | --- | --- | --- | --- | --- |
| `ieee118-4` | 7; 4 | **3; 3** | 4; 3 | 3; 4 | 5; 3 | 4; 4 |
| `rts-gmlc-3-reserves` | 7; 342 | **3; 342** | 3; 342 | 3; 342 | 4; 342 | 4; 342 |
| `goc2000-40-congested` | 8; 119 | **5; 123** | 5; 119 | 4; 124 | 6; 118 | 5; 123 |
| `goc2000-40-full` | 8; 923 | **4; 840** | 4; 815 | 4; 866 | 5; 760 | 5; 795 |
| `goc2000-40-limits` | 9; 391 | **4; 288** | 4; 276 | 4; 291 | 5; 229 | 5; 260 |
| `goc2000-40-market` | 9; 369 | **4; 274** | 4; 261 | 4; 280 | 6; 255 | 5; 264 |
| `goc10000-40` | 8; 87 | **4; 29** | 4; 25 | 4; 64 | 5; 25 | 5; 64 |
| `goc10000-400-congested` | 8; 586 | **6; 608** | 6; 586 | 6; 632 | 7; 582 | 5; 616 |
| `brief` | 9; 816 | **4; 515** | 5; 516 | 4; 532 | 5; 270 | 5; 360 |
| `narrow` | 9; 831 | **5; 743** | 5; 750 | 5; 733 | 6; 310 | 5; 358 |
| `breakers` | 9; 504 | **5; 499** | 5; 485 | 5; 520 | 6; 172 | 6; 189 |
| synthetic, 400 regions | 8; 476 | **4; 487** | 4; 475 | 3; 495 | 5; 475 | 4; 495 |
| synthetic market, 40 | 11; 5,286 | **5; 1,148** | 6; 1,992 | 4; 1,045 | 6; 1,697 | 5; 1,014 |
| synthetic market, 400 | 9; 1,522 | **5; 995** | 5; 984 | 5; 1,106 | 6; 854 | 5; 1,000 |
| that with reserves and losses, 100 | 9; 6,705 | **6; 6,390** | 5; 7,294 | 6; 6,498 | 6; 6,672 | 5; 6,328 |
| the mean of the rounds | 8.5 | **4.5** | 4.6 | 4.3 | 5.5 | 4.9 |

The windows say how near its price a unit must be to stay where the sketch left it, and so show its offer. With all of them staying, `forty` took 6 rounds for 10, its large region sent 2.9 MB for 5.8, and `worst` took 6.

Reserves were at first left out of a sketch, as they are of ADMM rounds, and the table is of that. With their aggregates in it, the first exact book knows their prices. `worst` then takes 6 rounds for 7, and `shortage` 6 as before.

On 32 quiet cores, with seed 884213, `1b91ac16` and these changes on it took turns. That was without the reserves, and with [a leader's strict share](keeping-a-turn.md#back-to-one-share). No run was judged.

| cold, s | before | after | rounds, with the final one |
| --- | --- | --- | --- |
| `brief` | 2.33, 2.17, 2.16 | 1.34, 1.38, 1.36 | 10; 5 |
| `forty` | 16.69, 15.63, 15.22 | 12.34, 13.17, 12.44 | 11; 6 |
| `worst` | 31.15, 29.62, 29.53 | 31.18, 33.14, 31.75, each with a change of leader | 12; 8 or 9 |

**At 70,000 buses the rounds that went were the leader's cheapest.** In `worst` it solves for as long as before, in one process: four auctions that each take in thousands of limits or offers.

## What it shows

`bench/leak -intervals 3` guesses these of the offers that are never marginal.

| | `brief` | `narrow` | synthetic, 400 | `goc10000-40` | `-400-congested` | `goc2000-40-congested` | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 132 | 183 | 31 | 92 | 102 | 6 | 546 |
| **8 windows** | **67** | **63** | **43** | **87** | **137** | **9** | **406** |
| 1 window | 54 | 54 | 36 | 88 | 126 | 7 | 365 |
| all | 130 | 128 | 48 | 115 | 153 | 8 | 582 |

So it is fewer in all, and more on three grids of the six. A sketch also gives each generator's range and its cell outright, where a replica had to take an ADMM report apart for them. It hides the curvature, which that gave.

The attack had a fault, which both rows are free of. A generator's first band began as the point $0, so it "guessed" every offer of $0 whose cell held that. A wrong guess from the opening ADMM report had hidden this.

## What they gave away

The figures above hid three leaks. The first was listed as S11. We found the others by comparing `pinned`, which bounds any attack, with that of `e9d505af`: it had risen from 178 to 311 on five grids.

| leak | cure |
| --- | --- |
| A cell of $1 that holds $0 all but names the offer. That was so of a lone unit's aggregate before there were sketches, too. | Offers wholly within $10 of $0 share one cell, in sketches and in aggregates, until the price comes near. |
| **An answer to a sketch stated its largest regret,** which is some unit's price less its true offer. That gave one exact offer for each region and round. | It states a constant. |
| Units within eight windows stayed marginal, and the middle of a cell of $1 is right to a cent for one unit in fifty. | One window, and strokes across cells of $2. |

`bench/leak`, for ten intervals or as many as the grid has. Each cell has `pinned`, and then the attack that guesses $0, which is the only one that `e9d505af` had. Each row has the changes above it.

| | synthetic, 30 regions | synthetic, 400 | `goc10000-400` | `-400-congested` | `goc2000-40-congested` | all | cold rounds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e9d505af` | 0; 1 | 3; 28 | 77; 159 | 93; 127 | 5; 6 | 178; 321 | 40 |
| `a71e1d42` | 1; 9 | 27; 92 | 119; 249 | 154; 180 | 10; 9 | 311; 539 | 22 |
| one cell for cheap offers | 1; 2 | 27; 30 | 118; 188 | 155; 156 | 10; 9 | 311; 385 | 22 |
| no regret | 1; 2 | 11; 30 | 52; 188 | 110; 156 | 6; 9 | 180; 385 | 22 |
| one window | 0; 1 | 4; 27 | 52; 190 | 101; 151 | 4; 7 | 161; 376 | 23 |
| **cells of $2** | 0; 1 | 6; 24 | 54; 155 | 98; 135 | 4; 5 | **162; 320** | 22 |
| cells of $4, which lost | 0; 1 | 4; 19 | 248; 311 | 130; 160 | 7; 9 | 389; 500 | 24 |

The width was chosen on those five. On four other grids, `pinned` fell from 114 to 74, and the attack from 160 to 135, and neither rose on any. **Of all nine, `-400-congested` still shows 5 to 6% more than it did, and the larger synthetic grid pins 6 offers for 3.**

**Nothing hides an offer of $0 from a blind guess.** 748 of the 1,988 idle units of `goc10000-400` offer that, and an attack that guesses it for every cheap unit finds them all, with no report. So `with_zero` guesses it only where
an aggregate has a cell of $1, as it always did. `free_told` asks the real question: could the reports tell such an offer from one of -$5 and from one of $5? That was so of all 1,469 on the five grids, and is now so of 409.
Those are all on `goc10000-400`, where we take the cause to be prices near $0.

The attack passes over the wide cell, so the table's later rows leave out what a guess there finds. [A second reader](../reviews/changed-tests-corrections-and-folds.md#s11) therefore kept S11 open.

## What lost

| option | why |
| --- | --- |
| One round of sketches | It took 5 rounds on `brief`, `narrow` and `breakers`, and showed up to twice the offers. |
| Three | It shows half the offers on those three, and takes a round more on most grids. |
| Cells that narrow from one sketch to the next | It saved no round, and a sketch could no longer travel as an addition to the last. |
| Shortages bid singly in a sketch | With two rounds, no price is near theirs until the sketch has gone. |

## What stands in the way

- Under N-1 the limits come in three generations. In `forty` the second round has 5,412 lines, the third 7,601 and the fourth 7,921. A pair that spans regions is found by the leader, which must then ask for its lines.
- The first exact round has only aggregates for the units that those new limits call on. Keeping each unit's stroke until the end might save a round at 70,000 buses, but aggregates cannot be placed in a mesh.
- The first exact report does not extend the sketch, so it carries the mesh and the lines again.

## What a liar might try

- A region: bid a sketch far beyond the cap. That moves prices that nobody pays, and draws out offers, as a false load or a false ADMM report could.
- A region: open at step 0 with bids, to change them later. It can do so once, and no round closes until it has.
- A leader: call a round of sketches closing, or go on basing updates on a sketch. A region never converges on one.
