# A warm barrier for shortages and cold starts

**The problem.** On 32 cores the slowest warm interval took 11.5 s on ACTIVSg70k in 400 regions, 14.2 in 40, 26.8 in 130, and 14.2 at 80,000 synthetic buses. Each was a shortage.

**The method.** We recorded every market that the leader cleared, on five cuts of that grid and two synthetic seeds, and replayed the clearings.
The machine was overloaded. So milliseconds here are *modelled*: each parallel loop ran on one thread, and counts as its turns would end on eight hands.
That leaves out memory traffic, and repeats differed by a quarter. Iterations and steps are exact.

## On real processes

These are seconds on 32 quiet cores at 40 ms, one run each, without and with the barrier's changes. The synthetic seed was new. Regions and witnesses checked the answers, but the judge did not.

| | the worst shortage | its limit | cold |
| --- | --- | --- | --- |
| ACTIVSg70k in 400 regions | 9.8 → **6.7** | 10 | 11.6 → 8.7 |
| the worst of three cuts into 130 | 23.5 → **12.5** | 12 | 13.8 → 12.3 |
| 80,000 synthetic buses | 9.0 → **7.9** | 5 | 5.9 → 5.6 |

The last has five rounds. An interval of that grid with five light rounds took 3.0 s, which leaves 2 s for three heavy clearings and 90,000 bids.

## Where the time went

- A shortage has three or four rounds and five to seven clearings. Two to four of those are heavy. None fell to the central solve for lack of work, or for milliwatts among equal offers.
- **The cut matters.** In one cut into 130, the largest region held 570 limits against 7,700 offers. Summing those was 70% of its barrier, which took three times as long as in another cut.
  Its rounds then outlasted the leader's turn, and the pool solved centrally.
- **The barrier ended far from balance,** by 240 MW at a gap of 0.3. It let go of limits, met them again when it had no room to turn, and stalled for 10 to 15 iterations. The auction then took 300 to 600 steps.
- A witness makes a trial solve, with no caches, while the leader is slow. So all three replicas run barriers at once.

**The floor** of an iteration in 400 regions is about 40 ms of one core, of which 3 ms are solves through the network that no other core can help with. On eight hands that is 8 ms, and twenty iterations 0.16 s.

## What each change gains

| ms for an iteration | ACTIVSg70k in 400 | in 130 | 80,000 synthetic |
| --- | --- | --- | --- |
| before | 21 | 88 | 18 |
| fronts in tiers, and right sides that skip the network | 14 | | 16 |
| a large region's offers summed by solves in its mesh | | 43 | |
| that with a kernel, its front filled on every core, and more limits held | 15 | 30 | 16 |

| iterations; the auction's steps after them | three clearings of ACTIVSg70k | two synthetic |
| --- | --- | --- |
| before | 88; 986 | 83; 324 |
| alone: never let go of a limit | 71; 560 | 50; 424 |
| alone: start at the last multipliers, with a gap of 10⁴ | 63; 545 | 63; 333 |
| alone: weigh a bid by its whole size | 78; 486 | 74; 306 |
| **all, letting go only where a region holds over 40** | **56; 347** | **39; 289** |

We tuned on those five. On 32 other clearings, with the barrier forced, iterations fell from 747 to 565.
It is now chosen once the breaches add up to 2,000 MW, in a market with 60,000 offers too. At 9,000 buses it gains nothing, and is not used.

**On one core it is often slower than the auction,** by up to twice, since its gain is that cores share it. With reserves it doubled the time, because it leaves their prices alone. So the new rule leaves such markets out.

A large round that cannot be the last is no longer cleared again for new pairs. That spared one to three clearings in each shortage, and added no round at 25,000 buses or more.

## What lost

| | result |
| --- | --- |
| A first gap of 100, or of 10 | 33 and 34 iterations on the synthetic grids, but 71 and 96 on ACTIVSg70k |
| A breached limit starts at $100 | 95 and 121 iterations, against 88 and 83 |
| Hold every line's worst pair | no fewer iterations to speak of, and each a third dearer |
| Keep every limit in a region of 15,000 buses | the same iterations, at 46 ms against 33 |
| Regions monitor lines, and the leader holds pairs, from 70% of their ratings | one round fewer in three intervals of shortage at 25,000 buses, and in none at 70,000 or 80,000 |
| Price smaller regions' offers in their meshes | within the noise |

## The central solve

Its offers now weigh by the root of their size, beyond 10,000 signals. Five intervals of 9,000 buses take 197 iterations for 230, and the worst 51 for 65. On another seed, eight take 267 for 299.
The barrier's other trick, a step that passes its first blockers, **lost** there: 234 to 556 iterations in nine settings, and three more had not ended after ten minutes.

At 70,000 buses on six cores it took 8.4 s before that change: 1.9 in surveys, 3.7 in iterations, and 2.4 in screening and analysing again, much of that on one core.

## What is left

- A heavy clearing still takes 0.5 to 1 s. A third of that is the auction after the barrier, since passed bids leave it out of balance.
- In both missed rows the leader still lost its turn on the way.
- The barrier does not move the prices of reserve, or links.
- A large region's front is dense in its limits. Fronts inside its mesh would end that.
