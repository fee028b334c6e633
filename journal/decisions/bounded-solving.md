# Solving is bounded

## The problem

On Westmark with penalty prices, one generator offered 1,000,000 MW at −$1,000,000/MWh. That is worth overloading 4,500 lines for. Bids ran out of
steps, and the central solve then worked for 43 s before it gave up. Each witness repeated it, and the interval was refused.

The bounds on work were fixed counts of multiplications, and missed much: sparse solves, products of matrices, and the cost of fine parts.
One round that counted 1.2 billion took 7 s, and another that counted 1.3 billion took 1 s.

## Options

| | why not |
| --- | --- |
| Reject or clip offers beyond the penalty prices | The market allows any offer, and most such are harmless: see the table. |
| Stop by the wall clock | A seed would no longer replay, and a busy witness would blame a region that the leader had solved with. |
| **Count the work, in time** | |

| generator 308 offers | in the rounds | in a forced central solve |
| --- | --- | --- |
| 1,000,000 MW at −$7,000, or −$8,000 if forced | 4 rounds, 0.1 s | 0.4 s |
| 10,000 MW at −$1,000,000 | 7 rounds, 0.2 s | |
| 800 MW at −$100,000 | | 0.4 s |
| 100,000 MW at −$100,000 | 8 rounds, 1.2 s | not solved in 11 s |
| 1,000,000 MW at −$1,000,000 | out of steps | never converges |
| every generator of its region 100,000 MW, at −$8,000, or as demand at $12,000, or as must-run | | 0.6 to 0.9 s |

So size alone is cheap, because the penalty prices bound it. What is dear is size times a price beyond them.

## Decision

The meter stands. The eighth went when [the central solve](central-solve.md) was replaced.

The solver has one meter, which states its work as time on one core, and no call goes on past the time that is left. If some region
could be left out for a failure, a central solve gets an eighth of that. The pool then has time to go on without the region.

A region can be left out if it has a figure that no real grid has, as before, or over 10,000 MW of offers that outbid the penalty prices, each MW counted as many times as its
price is beyond them. Nothing happens to such a region unless a central solve is needed and runs out. Its agent warns its operator when it opens the interval.

| one core, 50 s left | taken | metered |
| --- | --- | --- |
| an ordinary warm interval | 6.8 ms | 5.5 ms |
| an ordinary central solve | 0.51 s | 0.25 s |
| 100,000 MW at −$100,000, in the rounds | 1.2 s | 2.3 s |
| the offer above, until its region is left out | 5.4 s | 9.3 s |

## What we guessed wrong

- That the old bounds on ordinary figures were enough. 100,000 MW at −$100,000 was within both, so nobody could have been left out for it.
- That the strangest figure would be the guilty one. By price alone that offer is 10 times the ordinary, and an honest workload's absurd load 1,000 times.

## What is left

- An honest region with such a figure is left out if a central solve needs over an eighth of the time, whoever made it slow.
- The meter is an estimate. On a machine that is several times slower, a solve can outlast the deadline.

## Reactances that cancel

A series capacitor that cancelled the line beside it left no link between two boundary buses. Each line's flow then depended on angles in two pieces, which no
report may say, so the region never settled, even in a central solve. Such buses now get a link of 10⁻⁹ MW a radian, and no rule changes.

We first did that everywhere. It fails if the pair is the only way to some buses, whose angles then hang on that link. Those buses are now an island,
and the pair carries nothing. A region cannot tell that case if it is a neighbour that has opened the last tie to them, and may then be left out.
