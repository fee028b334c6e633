# Hard markets

## The problem

At 70,000 buses in 400 regions, three kinds of day ended in the central solve with nobody lying: a storm, a fall of every rating by a quarter, and a shortage in a market with
ramps, reserves and losses. Each such interval took 19 to 32 s on three busy cores, and every region disclosed its data.

The plan was to add a second method for when the auction fails. We first saved each round's market, and replayed it alone. **Three kinds of failure were not the auction's.**
It had cleared the market, and a check then turned the honest result down.

## Three checks that refused honest rounds

| fault | when |
| --- | --- |
| The witness's tally of the losses took the tilted price of energy for zero. | Whenever a round had losses, and a take-back with tilted prices. |
| A region left the rooms' prices out of a plant's tilted price, though the leader counts them. It then never converged, and the rounds ran on for ten steps. | The same, with reserves. The first fault hid it. |
| A room's price was held to the ceiling, though a room never gives way. | A storm leaves an island at the ceiling, and a plant there earns more than that. |

A small test had the first all along. It checked the answer, which the central solve gets right, and not how it was reached. The new tests ask that nobody discloses.

## The auction

Work is in 10⁹ counted multiplications, which is the same on every machine. One is about a second of one core. The markets are single rounds of seed 1.

| round | at e9d505af | now |
| --- | --- | --- |
| storm, 308 islands | over 17.7, and failed | 1.4 |
| storm, 638 islands | over 11, and failed | 1.6 |
| congestion, first round | 3.0 | 2.1 |
| congestion, second round | 12.3 | 6 to 7 |
| congestion, from no multipliers | 12.8 | 10.3 |
| the whole market, calm | 5.4 | 0.9 |
| the whole market, the shortage | 8.3 | 1.6 |
| the bare grid, calm | 0.25 | 0.24 |

What each change gains by itself is the cost of taking it out again:

| without | effect |
| --- | --- |
| islands cleared apart | The storms take 1.8 and 4.6. |
| steps along the free direction | The first storm takes 3.4. |
| a barrier that finishes | Congestion takes 2.6, 9.4 and 8.1. |
| reserves and losses in the barrier | The shortage takes 8.7. Its barrier ended at the wrong prices, and the auction took 2,100 steps from there. |
| damping for the softened slopes | The storm's second round crawled until its work ran out. With it, that takes 1.5. The rows above were measured before this. |
| an island's price capped by its losses | A storm at 25,000 buses with losses ran out of work. With it, that takes 1.6. |

**Islands.** Hundreds of islands share one length of step, so each ended a step for all the others. They cannot simply be solved as separate markets, because a region's aggregates span its pieces.
So each small island's price is found by an exact search along its own offers, with all else held. It joins the factor only if a marginal offer also moves another row. An island with a plant is left to Newton's method.

**The free direction.** Twin limits and idle islands are out by watts, and mend only when a multiplier has moved by thousands of dollars. Conjugate gradients found that move in three steps, and
its impurities threw offers off the margin. Two passes of inverse iteration purify it. Our first version could go on along a direction that was only rounding, and a test of close twins caught that.
It is taken only once the auction has turned to easier markets. Taken always, it cost the calm grid a sixth more, and changed the last digits of every small market.
With those digits, the test of a long chain of absences met a refusal that the old code also meets, ten turns later. That fault is still open: `docs/known-issues.md` has it.

**The barrier.** A plant's rooms are removed inside the plant, so the fronts see one offer. Requirements are limits that pass up through the fronts. Losses are mended between steps, since a step changes them by only a few hundredths.
A breaker counts as a very short line in the fronts, and the misfits are measured on the true network. Before, a pool with one breaker had no barrier at all.

**The choice of method.** An auction turns to the barrier when the market looks swamped or crowded, as before. It now also does so once it has spent what a barrier would cost. No clock has a say.

## Two changes that are not in

Commit `515aba9e` has both as `hard-markets/unfinished.patch`, and [large-clearings](large-clearings.md) has replaced them. Only the auction's own tests have run on it. Both were measured only by replaying saved rounds, and neither has a test that fails without it.

| change | markets | before | after |
| --- | --- | --- | --- |
| The barrier finishes where 100 islands or more have losses. | The seven rounds of a second storm at 25,000 buses, with the whole market. Their worst was 11.8, near the time limit, and is 5.6. | 41.0 | 15.0 |
| | A storm at 10,000 buses, of another seed. It took two fifths more processor time. | 4.6 | 4.5 |
| A large market that is near its answer starts at a width of $1, waits four times as long before a barrier, and skips no stage above five cents. | The 24 rounds at 70,000 buses on which it was tuned. | 71.7 | 57.6 |
| | 27 rounds at 25,000 buses, of other seeds. | 60.6 | 60.6 |

So the second is not proven. It changed five of those 27 rounds, and made only one faster.

## What lost

| try | result |
| --- | --- |
| Running the barrier to a gap of 1e-5, with no other change | 22 against 12. Its prices stayed a cent off, since it passes some bounds in each step and takes in twins at full price. |
| A wider first stage after the barrier, of $1 or $10 | 13 against 12. |
| Starting the barrier at a gap of 10, in place of 10,000 | 21.8 against 17.5, over eight rounds. |
| No first factor for a market that is swamped at its start | 20.3 against 21.6, over three rounds. That is within their scatter, and needs another state. |
| A second barrier that finishes, when the stage after a rough one drags | 19.6 against 15.0 in the second storm, and 6.3 against 4.3 at 10,000 buses. |
| Starting a late limit at a balanced price | 25 against 10. |
| Passing no bound in the last steps, in every market | The shortage takes 2.2 against 1.6. So a barrier finishes only where the auction's steps are dear. |

## Time limits

A point that fails its check gets no take-back, and a take-back stops at the meter. That alone made things worse: a cleared market of 2,000 limits was thrown away for want of a second.
So a large pool's round may now count 2 ms for each boundary bus, in place of 1, and still at most a quarter of the time left. A round that has no time to be cleared again for new pairs issues what it has.

## Why the whole market is slow when calm

- The barrier did not know reserves or losses, so it was switched off there, and the auction took the first round alone. That is mended.
- The take-back takes 0.4 to 2 s of one core, against under 0.2 on the bare grid. Where its first try passes a bound, it holds units and cuts causes, and solves dozens of times.
  Each solve runs over thousands of rooms, and each holding factors afresh. Updating that factor is the next thing to try.
- There are three times as many bids.

## What is left

Congestion of 2,000 active rows still takes five rounds of 2 to 8 each, since a dense step costs the square of those rows. HVDC links stay fixed during a barrier.
The figures above are from replays. These are from one drill each, at 70,000 buses on 32 quiet cores:

| day | slowest hard interval at e9d505af | now | central solves at e9d505af | now |
| --- | --- | --- | --- | --- |
| shortage | 52.1 s | 17.5 s | 3 | 0 |
| cascade | 28.3 s | 18.1 s | 3 | 0 |
| congestion | 42.6 s | 43.8 s | 3 | 1 |

**So congestion is not cured.** In its first hard interval three leaders run out of their share of the deadline, the pool hurries, and the regions disclose their data. That interval took 28.8 s before.
`lab/scale` has no turns, and cannot show this. Honest leaders are deposed on the other two days too.

Next, in this order:

1. Keep an honest leader whose rounds are getting somewhere, or hand its multipliers to the next. A replay of congestion from no multipliers takes 10.3, against 6 to 7.
2. Put the first of the patch's two changes through the long tests.
3. Correct every region's [faded terms](../bugs/market/terms-that-fade-away.md).
