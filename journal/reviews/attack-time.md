# An attack on the time that a solve takes

One party's keys, against promises 8 and 9. Times are the solver's own meter, on Westmark with every contingency unless said.
[The central solve](../decisions/central-solve.md) has since been replaced, and the measures of what a region does are gone.
Aims are: 2 a wrong dispatch, 3 an honest region left out or blamed, 4 a feasible interval refused.

## Found and mended

| aim | attack | cause | cure |
| --- | --- | --- | --- |
| 4 | A region rates its lines at 0.01 MW, or offers 90,000 MW each way just inside the penalty prices, or shifts every phase. The central solve ran for all 45 s that were left, with N-1 on or off, and the simulator refused the interval. | The work grows with the cube of the limits that bind. Only a region with an unusual *figure* could be left out, and each of these was ordinary. | Each round of the central solve measures what a region does: its exchange, its nearly full limits and its overloads. One that stands out starts the short clock, and is left out after 6 to 8 s. |
| 4 | The same ratings in the rounds. One round could take the time that the central solve needed. | A round's only limit was the deadline. | It gets a quarter of the time that is left, and a witness an eighth. |
| 4 | A stand-in whose 1,500 lines are all near their emergency ratings. No solve ended while its region stayed away. | Every such rating was kept, and an absent region cannot be left out. | It keeps those that had a price, and 100 more. The solve takes 12 to 13 s. We built the stand-in by hand, and did not have it saved first. |
| 2, 4 | A closed breaker between two boundary buses, with N-1. Even an honest pool failed: the central solve never ended, or breakers were far over their emergency ratings. | Its terms of 10¹⁸ made noise of the skeleton's columns, and it was taken for a bridge. | Such a branch's shares come from a solve with fine parts, and it is screened like any other. |
| 3 | A region makes boundary buses of 440 inside, and links them all. Every agent was sent that, 117 MB in all, and an honest one on 1 Mbit/s was left out. | Any bus could be a boundary bus. | At most 32 buses without a tie may have links. |
| 4 | A large region only falls silent, with penalty prices and every agent on 1 Mbit/s, N-1 or not. The interval was refused. | Its stand-in takes 4 s, and each auditor asked another replica for it every second. | An agent that knows its line's rate waits for one copy, up to the patience. The interval takes 9 s, or 14 s with N-1. |
| 3, 4 | The same silence, or a phantom load, where the agents on 1 Mbit/s have not set `uplink_mbit_s`. | They were taken to have 10. | They are taken to have 1. Too low a guess costs only time, and a large region on a fast line can set its rate. |
| 3 | Under hard limits, a refusal named a neighbour that had opened its tie to an absent region. | The tie counted for the end that switched it. | It counts for the absent region. A neighbour can so open a tie without being named, as it already could when an island was cut off. |

The answer to a central solve now travels without the data that it repeats, which saves 1.2 s on 1 Mbit/s. The refusal in [swelling](../decisions/swelling.md) did not come
back in one run, with or without that. The simulator's impostor now goes on answering in a pool with contingencies.

## What we guessed wrong

- **That a fixed bound on a region's exchange would do.** A cold start of PGLib's 8387_pegase is a central solve of 39 s by the meter, in which twenty regions
  exchange over 10,000 MW, and one of them was left out. So a region must also have twice what the next has, and twice the others' for as many branches.
- **That the count of full limits would do.** 160 lines and all its ties at 0.01 MW stayed under it, and took 19 s. So overloads are counted too.
- **That the auction could simply be made faster.** Parking overloaded rows throughout its stages did not let the stand-in above be solved.

## Held

- False flows of 10³, 10⁵ and 10¹² MW in every note: a central solve, and saved within 6 s on seven regions.
- A leader that holds eight real pairs for every line: saved in under 4 s on seven regions. With one for each line on 1 Mbit/s it took 17.5 s, and the regions had to disclose their data.
- Six regions each tried six ways to have the measures above blame another. Each solve ended within 8.3 s, or blamed the attacker.

## A longer second share was tried

A turn's share grows by twice the long solves of the turn before. We tried three larger growths in the simulator, with three replicas and every job
equally long. For the liar we altered the leader so that in turn 2 it goes on with right rounds and never proposes a dispatch.

| the share grows by | an honest pool is saved with jobs of up to | with the liar, the shortest job at which the interval is refused |
| --- | --- | --- |
| **twice the solves** | 6 s | 3.5 s (4 and 4.25 s are saved) |
| that, and the longest solve | 8 s, the longest tried | 3.25 s (and all above) |
| that, and twice the longest | 8 s | 2.5 s, the shortest tried |
| three times the solves | 8 s | 2.5 s |

Those figures are for bids. Under plain rounds, jobs of 3.5 s have even an honest pool's interval refused.

We had guessed that a liar gains nothing, since it cannot lengthen its own turn. But it need only lead after an honest turn that was slow, and what is added
to its share is taken from its successor. So the rule stayed, until [a last call](../decisions/last-call.md#slow-jobs) replaced it.
