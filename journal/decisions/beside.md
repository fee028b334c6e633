# A witness that solves beside the leader

## The problem

At 70,000 buses a round is 0.5 to 0.8 MB, and the leader sent it to each witness. In a calm interval's last round, on a quiet machine, the agents' shares were in about 0.1 s after the solve.
The round took 0.18 s to arrive, and its check 0.16 s more. Its copies also held up the agents' slices on the leader's line.

Pairs are 163 kB of it, priced sums 117 to 160, prices and angles 120, and a closing round's take-back 162. The floor is the slices alone: 0.6 MB, or 50 ms at 100 Mbit/s.

## The design

The witness whose turn is next solves each round as soon as it holds every answer, on its own solver. Its status names those inputs, and the leader then does not send it the round.
The header comes by way of the agents' shares. If that commits to the witness's own update, the round counts as checked, since a solver issues nothing that fails the check.

Otherwise the witness asks for the round at once, and checks it. The other witness always checks, so a slow or mistaken one costs a hop, and a lie is named as soon as before.
Of five replicas, two solve and two check. While any witness is away, the leader sends the round to all.

We had feared that two solvers would soon drift apart. In one process, a witness solved six rounds of seven and only checked the seventh. It had the leader's bytes in 12 of 12 rounds at 10,000 buses, and in 11 of 12 at 70,000.
The round that differed followed one that it had only checked. The next was the same again, since a check leaves the leader's multipliers and pairs.

## What it gains

One build took the three designs in turn, twice, on a quiet machine with 32 cores, with seed 5521. The host withheld more in the first run of the first two. No answer was judged.
That build's leader did not wait for the witness's word, and its witness left a new network to its solve.

| `switching`, seconds | cold | calm, 4 rounds | calm, 2 rounds | hard | hard |
| --- | --- | --- | --- | --- | --- |
| both witnesses check | 16.79, 14.37 | 3.34, 3.04 | 2.22, 2.06 | 4.59, 3.91 | 5.15, 4.55 |
| one solves, and is still sent the round | 14.42, 14.74 | 2.90, 3.07 | 2.14, 1.91 | 3.91, 3.92 | 4.44, 4.34 |
| **one solves, and is not sent it** | 14.10, 14.07 | 2.77, 2.63 | 1.91, 1.81 | 3.74, 3.69 | 3.95, 4.03 |

| `brief` | cold | calm | calm | hard | hard | hard |
| --- | --- | --- | --- | --- | --- | --- |
| both check | 3.64, 3.56 | 0.75, 0.72 | 0.73, 0.74 | 1.12, 1.11 | 1.29, 1.19 | 1.66, 1.73 |
| still sent | 3.65, 3.51 | 0.74, 0.73 | 0.70, 0.71 | 1.12, 1.12 | 1.26, 1.22 | 1.91, 1.72 |
| **not sent** | 3.42, 3.42 | 0.72, 0.68 | 0.68, 0.69 | 1.07, 1.07 | 1.17, 1.18 | 1.74, 1.75 |

Solving alone gains little, because the round's copies then hold up the slices: 183 ms on that line, against 53 without. On one machine the second solve slows the leader's by about a tenth.
At 10,000 buses the check was never on the critical path, and the gain is only the line's.

## What was not built

| option | why |
| --- | --- |
| Every witness solves. | It would free 60 ms more of the line. But no replica would run the check, and the slowest solver would set the pace. |
| Sending pairs as a difference from the last round. | 13 ms a round, now that one copy is left. |
| Solving on a second solver, in a race with the check. | Twice the memory, and the first would be cold for the dispatch. |
| [Two rounds in flight](beside/two-rounds-in-flight.patch), against `e9d505af`. | It takes 150 rounds from 23 s to 14. But it speeds only the rounds after convergence, which do no work. |

## The loop

A profile of `shortage` showed each replica encoding the interval's last reports, for late comparison, between the commit and its readers. The traces of `switching` have 40 ms on the loop there.
That is now done on all cores. It has not been timed by itself.

## What stands in the way

A calm interval of `brief` with one update takes 0.69 s. Distance is 0.21 of that, the dispatch's copies 0.15, other lines 0.11, and the solve and the dispatch 0.07.
In `switching` the copies take 0.53 s of 1.81, and the solve 0.37. Neither is the witnesses'.
