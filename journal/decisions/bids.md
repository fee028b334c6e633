# Bids: let each region name its marginal offers

## The problem

A warm interval at 400 agents took 1.4 to 2.3 s, and nearly all of that was 6 to 17 rounds of about 118 ms. Those
rounds go on finding out which generators are marginal, which each region could simply say. A prototype had shown that
bids cut them to about two. It left the leader a choice among equal offers, had no fallback, and cleared the bids by
running ADMM in memory, which its authors found slower than plain rounds on a grid with 680 binding lines.

This entry is about what regions send. [auction.md](auction.md) is about how the leader clears it.

## What we built

A region **offers** each generator that is within the window (one cent) of its bus's last price, or that wants to move.
It holds the others at their limits, and sums them into **blocks**, by bands of distance from the price. If an update
makes a held generator want to move, or overloads a line, the region adds that, and there is another round.

**An answer repeats the last report, to the bit, and appends to it.** The prototype measured each bid from the latest
output, so every report was new. We measure from the output at the opening. "Bids only grow" is then a comparison of
lists, with no tolerance, and a region that shifts its supply between rounds is left out at its first answer. It can
still announce that it is going back to plain rounds, which an honest region does if its report outgrows the limits. It
then has the power that it always had, and meets [the central solve](hostile-regions.md).

**A market may mix bids and slopes.** We first meant to switch the whole pool at once, by a signal. But a row of slopes is
only a bid without ends, so the auction takes both, and no signal is needed. A newcomer takes its plain rounds among
regions that bid. A restarted agent reads its prices and outputs from its last notice, and bids at once.

**A round that takes a block is not marked as closing,** since it cannot be the last. Regions then send no results for it.

## Equal offers

| rule | why not |
| --- | --- |
| Share pro rata among equal offers at one bus | It misses equal offers at different buses with the same price, which is the usual case. |
| Clear, and then solve a second problem for the fairest split | It needs a second factor, a second set of multipliers in the update, and a threshold for "equal" that the leader could play with. Not built. |
| **Tilt every flat offer by $0.000002/MWh over its range** | Chosen. |

With the tilt the market is strictly convex, so it has one optimum, in which equal offers run at equal shares of their
ranges. The check that each bid is taken as its price asks is then also the check of the rule. We kept the tilt near the
stopping rule's own tolerance because congestion can magnify it a thousandfold in other buses' prices.

It had one gap. A witness allows each bus's price equation an error of 1e-12, and along a chain of regions those add up to
a good part of the tilt. So in a round that may be the last, a witness also solves for the prices once, and does not
countersign if they have drifted. What is left to a leader is about 0.02% of a generator's range when the highest price is
$100/MWh, and more in proportion to that price. From $10,000/MWh it is a few per cent, and from $100,000 the drift is not checked.

The simulator then found another. The tolerance on each bid followed the pool's highest price, and a leader may set a price that is not
unique as high as it likes, as in an island whose only generator runs flat out. At $100,000 there, it moved 1.5 MW between equal offers
elsewhere. That tolerance now follows the bid's own price. No more intervals fall back for it. The bound on drift still follows the highest price.

We first tilted an offer about the middle of its range. A unit of 100,000 MW then had a slope of 5e10 MW for each $/MWh, and
7 of 36,000 intervals on deliberately awkward grids fell back to plain rounds. Tilting from the minimum, and over at most
3,000 MW, made that 3 (and 5 with the final solver).

## The cold start, and the bands

A price that overshoots makes generators show offers that turn out not to matter. The table has the rounds of the cold
interval, and the share of never-marginal generators that were offered in it or in the next five (nine on the synthetic grid).

| plain rounds first | bands grow by | `goc10000-400` | `-congested` | `goc10000-40` | synthetic |
| --- | --- | --- | --- | --- | --- |
| 4, as in the prototype | 4 | 7; 30.5% | 7; 11.7% | 6; 27.1% | 7; 9.1% |
| 4, with the first blocks priced across their band | 4 | 8; 7.8% | 8; 11.4% | 8; 9.0% | 8; 9.2% |
| 5 | 1.5 | 8; 5.8% | 8; 7.5% | 8; 5.7% | 7; 8.5% |
| 6 | 4 | 8; 20.8% | 8; 6.8% | 8; 6.5% | 8; 8.5% |
| **6** | **2** | **8; 4.3%** | **9; 5.5%** | **9; 4.1%** | **8; 8.5%** |
| 8 | 4 | 10; 5.0% | 10; 5.6% | | 9; 8.5% |

We had guessed that wide bands were the private choice. They are not: what they hide is less than what the overshoot shows.
Bands that grow by 1.5 cost a fourth round in warm intervals that took three. Pricing blocks across their band needs a second
rule, since such a block can be taken without any generator wanting to move. The first band ends at $0.25. At $0.03 the
rounds were the same (2.06 on average), and at $1 a little more (2.14).

## Rounds

On 77 of PGLib's grids, of 1,354 to 10,480 buses in 400 regions, with changing loads, offers and outages:

| rounds before the final one | 1 | 2 | 3 | 4 | 5 | 7 to 9 |
| --- | --- | --- | --- | --- | --- | --- |
| warm intervals | 116 | 262 | 105 | 19 | 2 | |
| cold intervals | | | | | | 77 |

Every update passed a witness's check, and every dispatch our independent check of optimality. No feasible interval fell
back. The 35 infeasible ones were refused with a proof after 2 to 9 rounds, one of them by way of plain rounds.

## What is weak

- **A price that jumps shows the offers that it jumps over.** Over those eight intervals the median grid showed 8% of its
  never-marginal offers. Three showed over 75%. We looked at two: in one the price fell from $76 to $26, and in the other to
  zero, where most offers were.
- So does a price that an infeasible interval, or one hostile agent, drives to the ceiling.
- An agent that bids but never settles costs 15 rounds before the plain ones, whose count towards a central solve includes them.
