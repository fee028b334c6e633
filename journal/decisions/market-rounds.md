# A market's rounds, and its time between them

**A warm interval of the whole market now takes 2.9 rounds before the final one, in place of 3.5, and 1.08 s at the median in place of 1.22.
The aims of 0.8 s, and 1.2 s at the slowest 1%, are missed.** At 4,000 regions the leader's worst interval of solving fell from 13 s to 5.

The grids are `synth --market --regions 400` with 30 intervals, of which about half are in or near the tight hour. Unless it says otherwise, the figures
are from one process on a busy machine, at `f05ea88` with the one change that is named.

## What each round is for

We counted, after each round, why regions had not converged.

- **The first round never ends an interval.** Loads and ramp windows have moved, so 100 to 300 units that were not bid want to move, and
  over 1,000 as the tight hour begins. A few lines and pairs are found with them, and cost no round of their own.
- **The second leaves up to twenty such units,** because prices move again, by 10 cents at the median bus and $1 at the worst 5%. In the tight hour
  they move by $3 to $250, and leave up to 250 units. That is the third round, and no window that we may use covers it.
- **A fourth or fifth** is for one or two units, or for a line or pair that had seemed far from full.

So two rounds are the least, and only a quiet hour can have them.

| 58 warm intervals | mean | 2 rounds | 3 | 4 | 5 | offers shown | MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a window of one cent | 3.47 | 0 | 34 | 21 | 3 | 1,104 | 4.86 |
| $1 | 2.95 | 15 | 32 | 10 | 1 | 1,462 | 4.56 |
| $1, but one cent in the opening report | 2.97 | 14 | 32 | 12 | 0 | 1,392 | 4.57 |
| $1, and aggregates' bands that grow by 1.3 | 2.93 | 17 | 30 | 9 | 2 | 1,352 | 4.82 |
| $1, and lines monitored from 80% | 2.90 | 15 | 34 | 9 | 0 | 1,465 | 4.53 |
| **$1, and pairs taken up from 80%** | 2.86 | 15 | 36 | 7 | 0 | 1,465 | 4.70 |
| $1, and both from 75% | 2.84 | 16 | 36 | 5 | 1 | 1,467 | 4.94 |

We left the lines at 90%, since an ADMM report grows with the square of their number.

## The window is a share of the price

A fixed $1 lets our attack guess 23% of the held offers on `goc10000-400`, against 7%. Most of those are offers of zero, at buses whose price
is near zero. A window of **4% of the price, from one cent to $1,** spares them, and is $1 at nearly every bus of the synthetic market.

Our first guess was a window of two or five times the price's last move. It lost on both counts: a cold start's moves opened it fully, so the attack still guessed 23%,
and most quiet intervals went back to three rounds.

| `bench/run privacy --seed 1`: % guessed from reports | synthetic, 400 regions | 40 | `goc10000-400` | congested |
| --- | --- | --- | --- | --- |
| one cent, from [privacy.md](privacy.md) | 2.8 | 2.6 | 8.7 | 7.2 |
| $1, likewise | 5.5 | 6.0 | 24.3 | 17.9 |
| **4%, up to $1** | 5.5 | 6.0 | 9.4 | **16.9** |

**That misses the aim of 10% on the congested grid,** which one cent met. With the published costs, the grid of 40 regions now misses it too, at 12.5%.
And where prices come within $1 of the shortage price, the buses' loads are bid: 50,000 bids in place of 23,000, in one interval at 4,000 regions.
`--window-cents 1` brings back the old behaviour.

## The time between rounds

| step | gain |
| --- | --- |
| An agent worked out the gain of every outage in its brief, each by a solve on the whole skeleton. An outage's grade and its true share on a line rule out nearly all without one. | 420 ms of processor time an interval became 45. The final round got no shorter for it. |
| The leader compared the skeleton with the last one, region by region, for each agent. | 10 ms a round |
| An auction with pairs turns to [easier markets](crowded-auctions.md) three times sooner. | The worst interval's work fell by about a quarter. The mean did not move. |

On a quiet machine with 32 cores at 40 ms, `f05ea88` took turns with `97ae153`, on three fresh grids. The later build has others' work on the wire and on idling too.

| 87 warm intervals | medians | slowest | cold |
| --- | --- | --- | --- |
| `f05ea88` | 1.22, 1.21, 1.22 | 1.42, 1.60, 1.81 | 4.3, 3.6, 3.6 |
| `97ae153` | 1.08, 1.08, 1.09 | 1.46, 1.52, 1.46 | 3.0, 3.3, 3.4 |

The outside judge passed all 60 intervals of the first two grids, played again on another machine.

Two rounds take about 0.83 s there, and each further one adds about 0.2: 100 ms on the wire, 70 to 100 in the leader, and 20 in the agents.
Three rounds have a floor of 0.38 s. A solve takes 25 ms when little has changed, and up to 110 in the tight hour. Three quarters of it
is the auction, whose profile is flat. A shortlist of 200 or 500 offers, in place of 1,500, gained no more than the noise.

## 4,000 regions

In the tight hour tens of thousands of shortages are bid at one price. Sprints exchange about one in a step, and took up to 3,300 steps on a
shortlist of 22,000. Easier markets cut that to 500 steps, so an auction with 10,000 bids or more now turns to them even without pairs.
Its longest loops also run on up to eight cores, with the same bits.

| seconds in the leader's solves, and rounds | cold | median | worst |
| --- | --- | --- | --- |
| seed 77, before, on 4 cores | 4.2, 10 | 1.4 | 17.5, 5 (13 by the meter) |
| seed 77, on 8 cores | 2.9, 8 | 1.6 | 5.1, 4 |
| seed 5 | 2.5, 8 | 2.0 | 4.5, 5 |
| seed 9 | 2.5, 8 | 1.3 | 4.4, 4 |

These are not whole intervals, which took 2.1 to 2.4 s more than their solves on separate machines in an earlier prototype's runs. The outside judge's own solve failed at this size.

What lost:

- **Easier markets for every auction.** `8387_pegase`, with 680 binding lines and few bids, took up to five times as long.
- **Clearing the easier markets roughly,** to 0.01, 1 or 30 MW, gained under 7%. Admitting 100 rows at once, or narrowing by 4 or 30, lost.
- We did not try the interior-point method here, since a start from one had lost in an earlier prototype.

## PGLib's refusals

We solved 83 cases for eight intervals each, with this build and with `bfefb97`, on one core, and added 0.12 s for each round. There was no cluster.
At the median a warm interval takes 0.43 of the old time. None of the 546 that are saved is slower, but **30 of the 35 refusals are,** by up to 1.85 times.

The refusals of 5 to 8 s did not appear, with or without these changes, but this is one seed. The slowest is `4619_goc__api`, at 1.7 s: its auction gives up as prices
run away, and the central solve finds the proof. `2853_sdet__api` takes 0.2 to 0.8 s, against 0.1. A proof needs the same three rounds by either method,
and an auction with 300 binding lines costs several ADMM rounds.
