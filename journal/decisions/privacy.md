# Privacy: blur the offer, not the report

## The problem

A held generator's slope was 0.3 Eps over its margin squared, and a replica that knows the lines can separate the slopes.
That gave away 80% of the offers that are never marginal on synthetic grids, and 15 to 18% on `goc10000`. The aim was 10%,
from ten intervals that include a cold one.

The slope was not the only leak. A cold opening line passes through the offer at mid-range, and the loads that hide its
intercept cancel against the stand-in. A generator that is marginal for one round puts its line through its offer too.

## How we measure

An attack that fails proves little, so [bench/leak](../../bench/leak) has two measures.

- **Pinned** is a bound. It replays a region against the recorded updates, with one generator's offer moved. If two offers that
  are over two cents apart give the same reports, bit for bit, no attack can be sure of that offer to a cent. This grants the
  attacker every other figure of the region, and covers every field of a report.
- **Guessed** is a real attack, on slopes, opening lines, bids and blocks. It knows the lines and the generators' limits, and names one
  figure for each generator. Luck counts: the middle of a $1 range is within a cent 2% of the time.

## The choice

Coarse slopes or a secret factor would mend one formula, and leave the intercepts and the residuals. We built neither.
Instead a generator **works from the middle of a fixed $1 cell that holds its offer**, so no formula ever sees the offer.
Repeating or averaging gains nothing, and no secret is needed. When the price comes near, the cell narrows to 1/4, to 1/16 and
then to nothing, as fast as Eps falls. Blocks go by the same cells.

Plain ADMM's mean rounds, on 77 of PGLib's grids with changing loads, offers and outages, and what is pinned in the six intervals of `goc10000-400`:

| | cold | warm | pinned |
| --- | --- | --- | --- |
| no blur | 16.7 | 10.1 | 100% |
| sharpen when the price is in the cell | 18.2 | 11.1 | 2.3% |
| the same, ten times sooner | 18.0 | 10.9 | 4.0% |
| the same, from cells of $0.50 | 18.0 | 10.7 | 6.2% |
| sharpen when it is within a cell's width of the cell | 17.5 | 10.5 | 5.2% |
| **the same, but before the step and not after it** | **17.0** | **10.6** | **5.5%** |
| much like it, sooner, and with no cell of 1/16 | 17.0 | 10.4 | 16.1% |

So the blur costs plain ADMM about half a round. The longest interval took 30 rounds, against 32. Under bids it costs nothing: 8.0 and 2.1, with or without.

## The methods and the windows

Ten intervals, from `bench/run privacy --seed 1`. The four figures in a cell are for synthetic grids in 400 and 40 regions,
`goc10000-400` and `goc10000-400-congested`. Bytes and time are those of a warm interval of `tieline solve`, on one core:
both sides' optimisation and messages, without signatures.

| | cold rounds | warm rounds | MB | ms | pinned, % | guessed, % |
| --- | --- | --- | --- | --- | --- | --- |
| plain, before | 10, 11, 16, 18 | 5.9, 5.2, 12.1, 12.4 | | | 100 in all | 80, 80, 15, 18 |
| plain | 10, 11, 16, 19 | 5.9, 5.2, 12.9, 12.7 | 2.1, 0.9, 3.4, 3.8 | 160, 83, 273, 386 | 0.1, 0.6, 11.0, 6.4 | 1.8, 2.1, 2.2, 1.5 |
| **bids, 1 cent** | 8, 8, 9, 8 | 2.2, 1.9, 2.2, 2.9 | 1.6, 0.9, 1.9, 2.3 | 104, 70, 109, 149 | 0.0, 0.6, 6.8, 6.0 | 2.8, 2.6, 8.7, 7.2 |
| bids, 10 cents | 7, 7, 9, 8 | 1.9, 1.8, 2.2, 2.8 | 1.6, 0.9, 1.9, 2.2 | 95, 87, 95, 149 | 0.1, 0.7, 9.3, 7.6 | 3.0, 2.9, 10.7, 8.6 |
| bids, $1 | 7, 7, 8, 8 | 1.4, 1.3, 1.2, 2.2 | 1.5, 0.8, 1.8, 2.1 | 97, 74, 98, 147 | 2.6, 3.9, 23.3, 17.3 | 5.5, 6.0, 24.3, 17.9 |

`goc10000` is the hard case, because 735 of its held generators offer zero and many prices are within a dollar of that. With two other
seeds for its loads, bids at 1 cent gave 8.8% and 9.4% guessed. Bids show an offer to anyone who looks, while what plain rounds pin is hard to get at.

## What the bound found, and we had not

**A generator whose limits had changed passed for marginal.** Its last output lay between its new limits, so both methods showed its offer. That was
18% on one synthetic grid, mostly wind and sun that were $30 from the price. A supply now remembers that it was held.

Our first cure held every generator at the limit that the old price called for. That cost 0.1 rounds, and one warm interval took 24. Moving
only those that were not marginal cost no rounds, but after a change of offers it made `8387_pegase__api` take 2.3 s in place of 0.6. Now only a change of
limits moves a generator, and one whose new offer is on the other side of the price shows it.

A first band of $0.0625, in place of $0.25, cut what was pinned on `goc10000-400` by about a point. Bands that grow by 1.4 cut it a little more, but let
the attack guess 12%.

## What is still given away

- **The published cost of a region.** If only one generator that is not marginal runs or moves, the cost gives its offer. From dispatches alone we guess 18%, 6.7%, 1.3% and
  2.2% on the four grids. So **with the dispatches counted, the aim is missed on the synthetic grid in 400 regions**, at 19%. Rounding cannot help: the total must be right
  to a millionth. Regions would have to mask their costs so that only the sum shows, which we have not built.
- **Offers that a price jumps over.** The PGLib intervals take out a large generator and three lines, and change a fifth of the offers. On the 67 grids where all eight are
  feasible, bids pin a median of 9.8%, over 10% on 33 grids, and over 75% on three. Plain rounds pin a median of 5.8%, and 17% at most.
- **Every offer to the nearest dollar,** and a generator's range and curvature. An attacker who knows that offers are whole dollars needs no more.
