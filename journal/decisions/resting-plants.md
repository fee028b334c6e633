# What the whole market costs, and plants that rest

**The problem.** With links, named contingencies, lost units, reserves and losses, the median interval took 1.5 to 1.7 times as long as without at 9,000 buses, and 2.4 times at 70,000. The limit is 1.4.
**It is not yet shown to be met at either size.**

**The method.** We replayed every round that a leader and a witness saw in `scale`, on seeds 771 and 90412, on which we also tuned. The machine was overloaded, and repeats differed by a third. So counted work, in billions, is the figure to trust.

## Where the time goes

Real processes on 32 quiet cores, 400 regions, 40 ms, seed 90412. Each is one unjudged run, of 12 warm intervals at 9,000 buses and 6 at 70,000. Only the first three changes below were in.

| mean ms, none → everything | 9,000, before | 9,000 | 70,000 |
| --- | --- | --- | --- |
| rounds | 3.3 → 3.2 | 3.3 → 3.2 | 4.0 → 3.8 |
| the leader | 235 → 654 | 236 → 552 | 2,717 → 3,986 |
| waiting for a witness | 12 → 38 | 9 → 39 | 100 → 283 |
| sending the final round | 36 → 73 | 36 → 71 | 194 → 87 |
| the agents | 134 → 128 | 116 → 171 | 479 → 523 |
| MB out of the leader | 3.9 → 11.8 | 3.8 → 11.8 | 32 → 62 |
| **the median interval, s** | 0.87 → 1.32 | 0.76 → 1.21 | 3.97 → 5.29 |

So no feature adds rounds. The last ratio is 1.33, but of six intervals, half of them in a shortage. Its three calmer ones are 1.7 to 1.9.

With all six changes, at `f615a984`, the medians at 9,000 buses were 0.90 → 1.19 s, and 0.78 → 1.03 over 24 intervals of the new seed 338817. Both ratios are 1.3.
But that host was contended, and its plain intervals slower than above, which may flatter them.

Each by itself, reserves nearly double the leader's time, and add 3 kB to the largest region's reports. Losses add about half to the leader's and the witness's, and 3 kB.
Lost units double a replica's audits, and add 6 kB to each brief. Named contingencies add 4 kB. Links add nothing that we could measure.

## What each change gains

| each row adds to the last | 9,000 buses, 9 intervals | 70,000, 3 intervals | the same, with no feature |
| --- | --- | --- | --- |
| before | 2.9 | 9.2 | 0.81; 4.3 |
| offers and plants rest, and plants are watched | 1.8 | 6.2 | 0.81; 4.3 |
| a wider watch, and easier markets later | 1.6 | 3.3 | 0.81; 3.7 |

The last row also counts a member as 15 multiplications and not 25, since a plant now lies in one piece of memory. That is a tenth.

1. **Resting** (`clearing/rest.go`, `guard.go`). A sprint used to list 360 plants, and catch up whenever another moved: 618 times, and now 161. Each of those passes moved every plant.
2. **The watch takes up to 16,000 columns** while few rows are active. Direct steps are then as cheap as the easier markets, which cost dozens of surveys however little is left.
3. **Outside the auction,** a tie's end is no longer searched for, rooms need no map, the losses' pull is worked out once, and an update is tallied once. The leader screens an update beside its check.
   At 70,000 buses, laying out a market fell from about 0.27 s of a profile to 0.12, and the tally of losses from 0.15 to 0.06.
4. **A listed plant rests too.** Over 24 intervals at 9,000 buses the work fell from 4.1 to 3.5, but the time by no more than the noise.
5. **No survey is repeated,** and a market is copied for each clearing, not laid out again: 734 surveys became 666.
6. **A large round that cannot be the last is not cleared again** for new pairs. 67 clearings became 55. In 29 intervals with everything, one gained a round and one lost one. With no feature three gained one, so such a pool is under the threshold.

## What lost

| | result |
| --- | --- |
| Awards a tenth as wide in the easier markets; or not widened | 2 to 5% less work; 2 to 4% more |
| [End a sprint whose list has grown](auction/short-sprints.patch) | a third fewer listed, but more surveys: 3% more work with plants, and 9% less without |
| End a step soon after a plant's flat member leaves (the same patch) | 2 to 4% less work, for 20 lines |
| A shortlist of 25; a first width of 0.3 or 3 times | within 4% |

## Bugs on the way

- We first let every plant without a mode rest. The watch does not see small moves, so one that was about to move spoiled the same sprint until the work ran out. `TestAPlantThatIsAboutToMoveStaysListed`
- Once listed columns travelled with each step, a catching up no longer saw them pass a guard. The next pass would have mended it. `TestGuardsWakeAPlantJustWhenItWouldMove`

## The take-back stays dense

It is 6% of the leader's and a witness's mathematics on ACTIVSg70k, about 70 ms each time, and its dense basis is 2.5%. On a synthetic grid of that size those are 2 to 4% and 0.1%. The step to equal shares did not show in any profile.

## The same work, sooner

At 70,000 buses (seed 5521, 8 warm intervals) the auction was four fifths of the leader's solves. Each loop of a sprint's step was too short to wake a helper, so many steps ran on one core.
Now a step with many plants wakes them, a second search in a step aims only the plants that are new to it, and the rooms' rows, the tallies' checks and the start of the losses run side by side. An agent prices each award once for a plant's regret, not three times.
Every digest and the counted work stayed the same. The changes were not timed one by one. On four cores of a loaded machine the auctions took 5.4 and 7.7 s, against 8.2 and 8.5 before, which shows little.

No constant of the auction gained enough to change:

| | counted work |
| --- | --- |
| admit 80 rows at once; or admit within 100 MW | 2% less |
| turn to easier markets sooner; later | 4% less, all in one interval; 3% more |
| watch 6,000 columns; list 200 offers | 11% more; 3% more |

## What is left

- A step with plants still takes about three times as long as one without. A search tries 13 plants, and a step crosses about half of those.
- A replica's loop checks the bounds of a relayed report again, and measures it, though its link could do both. A restored report is encoded three times.
- Every agent is sent the parts of every lost unit in every interval, though only their flows change. With the neighbours' losses, the final round is 7.8 MB and not 1.3.
- `bench/run highs --short` gives 2.3 on a loaded machine, where the limit is 1. The auction is about a third of the leader's and the witness's time there. Most of the rest is screening, which HiGHS's figure leaves out.

## What a liar might try

A plant of thousands of members, all in different columns, has a guard for each. A region may also hope that a round which it keeps open leaves its pairs until the rounds run out. Witnesses still demand each pair that a closing round has broken.
