# Two rounds, and three or four in a tight hour

**The problem.** A warm interval of the whole market took three rounds before the final one at the median, and up to five. A cold one took 8 to 11. Each costs about 0.2 s at 9,000 buses.

**The floor** is one round, if the opening reports have every offer and limit that will matter. Loads move in every interval, so that takes nearly all offers. With fewer, one round finds the prices and a second closes.

## What the rounds were for

After each round we counted the units that wanted to move, and the lines and pairs that were over.

- **We first blamed the limits,** since nearly every first round left some over. That was an artefact. A region screened its flows without what had been taken of its aggregates, so even monitored lines looked overloaded.
- **Nearly all were offers behind a binding limit.** Few generators can relieve such a limit, so a few MW move their price from $41 to $63, or from $161 to $42. No window in dollars covers that, but the next steps of those generators' curves do.
- Aggregates asked for the far edge of a band that doubles, so a first round overshot by up to twice the price's move.

## What was built

These are the mean and the most rounds of 25 warm intervals, of which half are in or near the tight hour (`synth --market`, seed 72, 40 regions). Each row takes one change away.

| | mean | most | offers bid, of 10,700 |
| --- | --- | --- | --- |
| before | 3.24 | 4 | |
| **all four** | **2.44** | **3** | 2,426 |
| without the next two pieces of a curve | 2.92 | 4 | 1,250 |
| with the window capped at $1, as it was | 2.76 | 4 | 2,235 |
| screening without the aggregates | 2.52 | 4 | 2,426 |
| aggregates at their band's edge, and not at the mean of their units' cells | 2.48 | 4 | 2,491; at worst 4,094 against 3,254 |

A cold start takes three ADMM rounds in place of six, and regions screen their pairs in the answer that turns to bids. No ADMM round then has pairs, which made those dear.
An answer that is too large for its line now drops the offers that only save rounds before it drops anything that is needed.

On grids that had no part in the design, by `internal/lab/scale -trace`:

| rounds before the final one | cold | warm: mean | those with 2, 3, 4, 5 |
| --- | --- | --- | --- |
| seed 901, 400 regions, before | 9 | 3.03 | 5, 18, 6, 0 |
| now | 6 | 2.62 | 13, 14, 2, 0 |
| seed 902, 40 regions, before | 9 | 3.14 | 5, 16, 7, 1 |
| now | 7 | 2.52 | 16, 11, 2, 0 |
| `activsg25k-400`, before | 10 | 3.00 | 2, 3, 2, 0 |
| now | 7 | 2.29 | 5, 2, 0, 0 |

Half of those synthetic intervals are in or near the tight hour, and so are most that take three. On seed 901 the median of all is therefore still three. `activsg70k-400` went from 11 rounds cold and 3, 3, 3, 3, 5, 3, 4 warm to 2, 3, 2, 2, 4, 2, 3 warm in the prototype. It takes 8 cold, on a cut with more borders.
The leader's time in an interval is about what it was: the rounds that went were its cheapest.
On real processes the cold interval of `activsg70k-400` had been refused after 13 or 14 rounds. At `3c6fa600`, with others' work too, it is saved in 20.4 s.

## What lost

The first rows are for 400 regions (seed 71), where the four changes give 2.40 and 3.

| | mean; most | why not |
| --- | --- | --- |
| every generator is bid | 1.96; 3 | It shows all offers in every interval, and the median is still two. `--window-cents 90000` does this. |
| that, with lines and pairs taken up from 60% | 1.88; 2 | Ten times the limits, and twice the leader's time. |
| a window of 10%, without the next pieces | 2.48; 3 | It shows more generators that are never marginal. |
| that, widened to the price's last move, and to everything in a region with an overload | 2.32; 3 | Up to 8,000 offers, and two more rules. |
| an aggregate for each bus and band | 2.32; 3 | With 40 regions, reports are three times as large. |
| screening at trial outputs for higher and lower prices | no gain | It treated the artefact. |
| aggregates at the middle of their cells | no gain | Taking one would no longer prove that a unit wants to move. |
| a window four times as wide after a second round that does not close | 2.59; 4, on seed 901 | It spared two of four fourth rounds, and is one more rule. |
| two ADMM rounds | cold 5, against 6 | `goc10000-400-congested` took 10, against 7. |

## What it reveals

| `bench/run privacy --seed 1`: % guessed from reports | synthetic, 400 regions | 40 | `goc10000-400` | congested |
| --- | --- | --- | --- | --- |
| [before](market-rounds.md) | 5.5 | 6.0 | 9.4 | 16.9 |
| now | 12.6 | 10.4 | 19.5 | 24.7 |

**All four miss the old aim of 10%.** Those grids have no curves, and we take the rise to be mostly the cold start's: bids begin further from the prices, and show the offers that those jump over.
Sending every unit to a limit at that point, and a narrow first window, gained only one or two points. A round of aggregates alone, after which the base may change, might gain more. It would loosen the rule that bids only grow, and was not built.
A pool with a fixed window keeps six ADMM rounds, and bids no next pieces.

The attack does not read curves. A generator that is near the margin now shows up to two more steps either way, and 2,400 steps are bid in a calm interval where 900 were.
An aggregate of one unit gives that unit's cell of $1 at once, where bands took some rounds to close in on it. It also gives its curvature, as ADMM rounds always did.

## What a liar might try

- No message or check has changed, but that an opening report may also start the clock at 47.
- A false price of $100,000 opens the window to $4,000. Such a price drew out nearly every offer before, too.
- A leader that takes a little of an aggregate has the region screen other flows. That round is not closing, and the region's mismatch is still measured without the aggregates.
