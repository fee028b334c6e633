# Bidding again what the replicas have seen

**The problem.** After [fewer-rounds](fewer-rounds.md) a warm interval still took 2.5 to 2.9 rounds before the final one, and up to five. A wider window removes rounds, but shows more offers.

**What the rounds were for.** We counted the units that each round lacked. In a calm interval, and after the tight hour, over nine in ten had been bid before at the same price. To bid those again shows the replicas no new price.
At 70,000 buses most were shortages, whose price is public and whose size is in the region's stand-in. And the longest intervals ended in a tail of two units a round.

## What was built

All is in [`region/window.go`](../../internal/power/region/window.go). No message or check has changed, and a pool with a fixed window does none of it.

1. An opening report has every offer that an earlier one showed at the same price, if the region's line has room for them all.
2. A shortage or a surplus is bid once the price is within a quarter of its own.
3. From the second round of bids on, a region that the round found short of an offer widens its window eightfold for each.

Mean and most rounds before the final one, by `internal/lab/scale -trace`. The synthetic grids have 9,000 buses and `--market`, and half their intervals are in or near the tight hour. The rules were chosen on these grids.

| | warm intervals | before | now |
| --- | --- | --- | --- |
| seeds 11 and 12, 400 regions | 24 | 2.75; 4 | 2.25; 4 |
| seeds 13 and 15, 400 regions | 60 | 2.57; 5 | 2.07; 4 |
| seed 14, 40 regions | 12 | 2.92; 4 | 2.42; 3 |
| `goc10000-400-congested` | 5 | 2.40; 3 | 2.00; 3 |
| `goc10000-400-market` | 7 | 2.43; 3 | 2.43; 3 |
| `activsg25k-400` | 7 | 2.29; 3 | 2.00; 3 |
| `activsg70k-400`, in the prototype | 7 | 2.57; 4 | 2.14; 3 |

On seeds 13 and 15 the first rule alone gives 2.10, and the second alone 2.55. The second is for 70,000 buses, where it takes a round off the shortage and off the cold start.
The third changes no mean. It ends the tail, which took a congested cold start to nine rounds of bids when we tried one ADMM round: one short of the central solve. With the rule that took four.
An opening report has twice the bids. With 400 regions an interval's bytes and the leader's time are the same or less, for the round that went. With 40 the bytes rose by a third, before large reports gave their mesh.

A fourth round now comes mostly when a pool meets its first tight hour, since those offers have never been shown.

## What it reveals

`bench/leak`: the share of the offers that are never marginal which our attack guesses from the reports, and the rounds of the cold start.

| | synthetic, 400 regions | 40 | `goc10000-400` | congested |
| --- | --- | --- | --- | --- |
| before | 13.6%; 5 | 11.3%; 5 | 17.2%; 5 | 25.0%; 7 |
| **now** | 13.6%; 5 | 11.2%; 5 | 16.8%; 5 | 25.8%; 7 |
| with two ADMM rounds in a cold start, not three | 18.8%; 5 | 16.1%; 4 | 20.0%; 4 | 30.8%; 6 |
| with one | 23.6%; 4 | 26.0%; 4 | 29.2%; 3 | 43.7%; 5 |

An offer that is bid again does show its range in that interval, and that its price has not changed. A replica that joins later sees it too.

## What lost

| | mean; most | why not |
| --- | --- | --- |
| one ADMM round (`QuickColdSteps = 1`) | a cold market takes 4 or 5, not 6 | It nearly doubles what is shown, for good, to save some 0.3 s once. |
| every generator, on seeds 11 and 12 | 2.04; 3 | It shows everything. |
| that, every shortage, and limits from 70% | 1.71; 2 | This is near the floor. The leader takes a third longer. |
| a window of half the price's last move | 0.08 fewer | A quarter more offers are shown. |
| the third rule in every region, fourfold | 0.1 fewer | A cold start shows twice as many. |
| lines from 75% and pairs from 60%; lines from a trial flow | 0.03 fewer at most with 400 regions | A third more limits. |
| aggregates of shortages by bands of price; every surplus | no gain | |
| shortages that are bid again | no gain | A sixth more bids. |

## What a liar might try

- Drive the prices past every offer once, so that all opening reports stay large. It could do so in every interval before, and no report outgrows its line.
- Keep the rounds going, so that a region which lacks an offer late shows all it has. Ten such rounds have always led to a central solve, which shows more.
