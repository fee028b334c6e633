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

## Node-breaker detail at scale

With a ring of breakers in 1% of the substations of a 10,000-bus grid, every interval ended in the central solve. So every region disclosed its data, with nobody lying.
The first study blamed the weight of 1e18, since 1e14 never failed, and proposed to merge what breakers join before forming the equivalent.

### The cause was two sums

The auction's failure said "a bid is not taken as its price asks", but that was only the worst of equations that all held, at 0.004 of its tolerance.
What failed was `takenDrift`, by 30 to 80,000 tolerances. A closing round needs a flat offer's price to about 1e-17, and two sums lost that.

| sum | what it lost | cure |
| --- | --- | --- |
| `Vector.Drain`, with no price on a breaker | The breaker's whole flow lay in the fine parts, which are added as plain floats. Its two ends lost different amounts, about 1e-12, and the next solve spread that over the network. | One line: the difference is normalised first. |
| `exactPrices`, with a price on a breaker | The pull is 1e20, so even 32 digits keep the lines beside it only to 1e-12. | `sparse.Balance` adds a stiff edge's whole grains apart, where they cancel exactly. |

A cap on the weight would have hidden the first, and by the arithmetic only shrunk the second. The study's workloads rate no breaker, so they do not show that one. We found it by rating them.

### The time

These are processor seconds for five intervals of `25k+breakers=100+switch=10` with a witness, which has 60,476 nodes. The bare grid takes 17 to 19.

| after | seconds | why |
| --- | --- | --- |
| the first cure | 88 | Each breaker between boundary buses took a solve with fine parts on the whole skeleton, at every party, after each switching. It kept a number for every bus, and was near to every region. |
| exact trails | 32 | Only the removals that merge a substation take fine parts (`ReduceHeavy`). What is left is an ordinary line's pull, so a breaker has a trail and a near list like any line. |
| the same for the leader's solves | 31 | Its shift factors are solved eight at a time again. |

At 1% and 10% of the substations of 10,000 buses, five intervals take 3.7 to 4.6 s, where the bare grid takes about 4. At 100% they take 7 to 9.

### Why we did not merge in the equivalent

So the merging is done inside each solve, and no message has changed. Merging before the equivalent is formed would also halve the largest report, which is 27 kB against 12 in a calm interval.
We did not build it, for three reasons. A breaker's flow would then depend on the angles beyond its substation's ties, which no line's terms can name.
A switching would change the list of boundary buses, which stand-ins and enrolments rely on. And a breaker that is a tie would still need all that is here.

### What is left

A breaker between boundary buses that is itself a single contingency still takes three solves on the whole skeleton after each switching.
With 10% of the substations of 10,000 buses so listed, five intervals take 14 s. We did not try that at 100%.
