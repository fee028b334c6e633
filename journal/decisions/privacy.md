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

## All that an agent reveals

No bus load is sent as such, and few offers are. The schedule of a network outside the pool is, by those who hold its gateways.

**Everyone** sees:

- Its enrolled equipment and ties, and in each dispatch its outputs, prices, binding limits, total cost, load and payments, and its count of bridges. A generator between its limits has a marginal cost equal to its price,
  so offers can be inferred over time, as in any market. Where few generators run, the region's cost gives them away too.
- Its headroom, which can tell rivals when it is pivotal. `"private_headroom": true` in its `config.json` withholds that.
- Each binding limit's flow and rating, and any bus's [shift factor](../../docs/console.md#why-a-price-is-what-it-is) on it. Those tell something of its network.
- Each tie's flow, and the price at which it is settled.
- Each HVDC link's losses, cost and MW. The replicas and its neighbours also see its limits and ramp rate, even if it lies inside the region.
- Its obligations for reserve, and each generator's awards. An award often fills a room, and so shows a limit or a ramp rate. With the prices, one that displaces energy shows the difference of the generator's two offers.
- With losses, what its buses take of those, and the loss part of each price. Those parts show which way its power flows. The replicas and its neighbours also see each tie's resistance times its point, and its least and greatest loss factors.
- Each shortage, surplus and overload, which can show a bus's load or a line's flow. A unit that climbs at its limit shows its ramp rate.
- **Whatever a proof holds,** which can be anything below that the replicas saw in that round, of any region.

**An eavesdropper** sees sizes and times. A thin line [leaves out what it has just carried](packing.md), so sizes show how much of a report has changed.

**The other agents** see its limits and flows on an interface that they share, and its stand-in, as below, if it is ever absent. Under N-1 they also see its reduced network, and the flow and reactance of each line whose loss could matter to them. A hostile agent can claim that all could.

**The replicas** see all that, and:

- Its reduced network, any series capacitor that magnifies flows over four times, its nearly full lines, and the most that it could export or import.
- The exact offer and range of each generator that is [bid](../../docs/deployment.md#choosing-the-method): one that is within the pool's window of its price (4%, with the next two pieces of its curve either way), or that some round's price makes want to move.
  That window widens eightfold for each round after the first that still lacks one of the region's offers. An offer is bid again until its price changes.
- Every other offer to within $1/MWh, or 6 cents if it is near the price. ADMM rounds [blur offers](../../internal/power/region/blur.go) as much, but not limits or curvature, and end with bids in a window of one cent.
- **The whole curve, the reserve offers, the limits and the ramp rates of a generator that offers reserve,** if any of its offers is in the window. One at $0 always is while that reserve is cheap. So where reserve is offered free, expect the replicas to see every such generator.
  We had it [bid only the pieces near its output or its price](../reviews/twenty-five/near-pieces-of-a-plant.patch), on `2k+reserves=5+curves=16` and the same at `10k`, with seed 70701 and four intervals. The costs were the same to the cent.
  The share of such pieces in the closing rounds fell only from 58% to 49%, and from 35% to 31%, and one calm interval took two rounds for one. Judged without the rooms' prices, a piece was missed, and one interval of each took 12 rounds.
- Its stand-in, in every interval: its lines with their reactances and ratings, and each bus's net injection. With the published outputs, that gives **the load at every bus**. If the pool may lose a unit, it also has the sum of `pmax` at each bus.
- In a large report, the bus of each offer that it bids. Shift factors and a stand-in tell that too. A false mesh can say nothing that false shift factors could not.
- **All its loads, offers and lines, in an interval that ends in a [central solve](../../docs/protocol.md#how-the-rounds-find-the-optimum).** That is logged as `disclosed`. **Any one agent can bring it about,** and [so can a leader](../reviews/attack-time.md#held).
  So can a price of $100,000, a [close call](../../docs/model.md#what-optimal-means), a series capacitor that magnifies rounding, or faults that delay an interval until the pool hurries, with nobody dishonest.

In ten honest intervals, our own attack (`bench/run privacy`) finds to within a cent 10 to 25% of the offers that are never marginal, about half of them in the cold start, or 3 to 9% with a window of one cent.
Where offers are curves of ten steps, a calm interval shows about a quarter of the steps. The published costs alone give up to 18%.
Where the price is within a quarter of the shortage price, each bus's load is bid too.
What is found grows with time and with every jump in prices, and even at one cent was over 75% on three of PGLib's 67 grids. One hostile agent, or an infeasible interval, can drive prices past most offers: one agent so drew out 68 to 100% of them, and 10 to 100% of the loads.
