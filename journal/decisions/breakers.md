# Closed breakers

## The problem

Operators' models join buses with breakers of next to no reactance, and a region often ends at one. With a
breaker in each tie of `goc2000-40-congested`, 1e-6 p.u. converged in 12 rounds. At 1e-7, 1e-8 and 1e-10 all
five intervals were refused after 200 rounds, and 0 did not load.

The optimiser was not at fault. A flow is a susceptance times a difference of angles. At 1e-8 p.u. the
susceptance is 1e10 MW a radian, so the last digit of an angle near 1 is worth 2e-6 MW, and a region may
be out by only 1e-6 MW. No float64 angles balance the buses.

There was a second, quieter problem. The checks' tolerances grew with the susceptance at a bus, to allow for
that rounding. On a breaker they grow until a witness accepts any flow across it.

## The options

Only the last was built. The others lost on paper.

| option | why not |
| --- | --- |
| Stop at a larger mismatch where there are breakers | Regions would have to sign for that mismatch too, and a coordinator could use it all in one direction. It does not reach zero. |
| Raise small reactances to a floor, such as 1e-6 | That is another grid. Even 1e-7 is: with a breaker in each tie and every third line of `goc10000-400-congested`, our answer for zero has a price $0.0245/MWh from the optimum for 1e-7, and $0.01 is allowed. |
| Merge a breaker's buses | A merged bus would belong to two regions, and a rated breaker needs its own flow and shadow price. An outage would change the boundary. |
| Make each breaker's flow an unknown | It is exact, but adds a second kind of branch to every solve and every check, and loops of breakers are singular. |
| **Carry more digits** | Chosen. No equation changes, and a loop divides its flow as it should. |

## What was built

A branch of over 1e7 MW a radian is *stiff*. Where there is one, angles and prices are sums of two float64s
(`sparse.Wide`). Zero reactance is 1e-16 p.u. Regions whose equivalents have no stiff link or tie are sent
no extra digits, and a pool with none computes in plain float64s.

More digits in the vectors are not enough by themselves, since the factor still has 16:

- Across a breaker, a node's share of its neighbour rounds to 1. So a solve never uses a node's largest
  share. That neighbour takes whatever the others leave, and the node's angle is found as a step from its.
- A watched breaker's terms are about +1e18 and -1e18, and their small sum matters. So angles are measured from
  the largest term's bus, whose own value then goes unused.
- Those terms cannot come from the difference of the two ends' shares, which is 0. By symmetry they are also
  the pull of a shadow price on the breaker, which a wide solve finds accurately.

In tolerances, a susceptance now counts as 1e7 at most. So a breaker is checked as tightly as a short line, and
no tolerance is wider than it was. With that cap taken out, a witness accepts a false kilowatt across a breaker,
and `TestABreakerHidesNoLie` fails.

## Measured

`tieline solve` on two cores of a shared machine. Each figure is the most rounds that any interval took, and was the same at every reactance tried.

| where the breakers are | `goc2000-40-congested`, at 1e-6, 1e-7, 1e-8, 1e-10 and 0 | 10,000 buses in 400 regions |
| --- | --- | --- |
| nowhere | 11 | 16, and 18 if congested |
| in each tie | 12 | 19, at 1e-7, 1e-8, 1e-10 and 0 |
| in each tie and every third line, with its rating | 11 | 17, congested, at 0 |
| the same, as parallel pairs and rings of three | 11 | 17, congested, at 0 |
| rated, inside the regions at both ends of each tie | 12 | 17, congested, at 0 |

The judge has only 16 digits itself. Its central solve fails below 1e-8 on the smaller grid, and below 1e-7 on
the larger. So we judged those answers against the same grid at the smallest reactance that it can solve. The last three
on the larger grid were judged against the grid with no breakers, which is their exact limit. All passed,
those three with costs within 1e-10 and prices within $0.0001/MWh. So did drills with a breaker in each tie
of both grids, at all four reactances from 1e-7 down, with a region cut off.

On 400 random grids with four branches in ten made breakers, at each of six reactances from 1e-6 to 0, every interval
(cold, warm, and with a region absent) passed the independent check within 30 rounds. The tests keep 64 of those grids.

## What is left

A phase shifter acts as a transfer of its susceptance times its angle, which is added to plain float64 loads. One
with next to no reactance would swamp them, so a transfer of over 1e9 MW is an error.

## The loss of a breaker

N-1 took a breaker for a bridge, even in a loop, since only about 1e-15 of a transfer between its ends goes round it. Each of its LODFs is a ratio of two such shares.

We first guessed that fine parts in the skeleton's columns would do. They would not: a region's `Self` is 1 less that share, and a link of 1e18 has lost the line beside it
before the skeleton sees either. Fine parts on every link and term would change every message. Treating a breaker as a short line would change the flows. We built neither.

Instead a region states the shares with its own ties open, where they are small numbers with all their digits. The skeleton adds what closing the ties changes. That is the
difference of two solves on the same rounded links, each refined to about 30 digits. No message grew, and a pool without stiff branches does none of it.

We made a quarter of the branches of 600 random markets stiff, from 2e7 to 1e18 MW a radian, and took each branch out in turn with arithmetic of 200 bits. All 600 were right, with
the exact count of bridges. Our first check took breakers as lines of 1e10 in ordinary arithmetic, and failed 27 of 200 by its own errors.

Two costs remain. The bound on far outages says nothing about a breaker that is a tie or joins boundary buses, so every region is shown those. And a proof has too few digits for a stiff branch's factors:
witnesses and agents refuse a false one, but the leader is not named for it.
