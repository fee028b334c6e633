# The hard days, before and after

At `e9d505af` four of the [hard days](../../docs/performance.md) ended in central solves. The solver was changed to cure that, and was tried in one process, by `internal/lab/scale`.
Here real processes play `e9d505af` (old) and `fa79b2ae` (new). **Three of the four no longer disclose their data. `congestion` is not, and `forty` had an interval refused.** No row meets all its limits.
[A second timing](#a-second-timing), [a third](#a-third-timing) and [a fourth](#a-fourth-timing) have later figures.

## Method

    ../shared/hard-days ./tieline ROW --seed 731906 --keep DIR

The seed was new. Each batch had a fresh virtual machine with 32 AMD EPYC cores that ran nothing else, and the two programs took turns. No answer was judged.
The host withheld 4% and 5% in two old runs, and 1% at most in the others that `hard-days` finished. Three runs of each were planned, and there was time for those below.
`forty-site` and `worst` were not played. Nor was the old program on `narrow`, `switching` or `site`.

## Every run

Seconds for each interval. A star marks a central solve.

| row | program | 1, cold | 2, calm | 3, calm | 4 | 5 | 6 | MB in each |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `brief` | old | 4.02 | 0.79 | 0.86 | 1.16 | 2.27 | 1.23 | 73 14 14 15 23 18 |
| `brief` | old | 3.63 | 0.77 | 0.74 | 0.91 | 1.50 | 1.20 | 71 16 14 15 22 18 |
| `brief` | old | 3.62 | 0.72 | 0.68 | 0.88 | 1.72 | 1.16 | 74 15 14 15 22 18 |
| `brief` | new | 3.50 | 0.74 | 0.70 | 0.91 | 1.44 | 1.17 | 71 14 14 15 22 18 |
| `brief` | new | 3.55 | 0.72 | 0.71 | 0.88 | 1.70 | 1.12 | 72 15 14 15 22 18 |
| `brief` | new | 3.54 | 0.71 | 0.73 | 0.86 | 1.68 | 1.11 | 71 15 14 15 22 20 |
| `breakers` | old | 36.48\* | 15.62\* | 16.26\* | 22.24\* | 18.48\* | 15.84\* | 303 54 47 71 64 59 |
| `breakers` | old | 25.96\* | 14.05\* | 13.65\* | 17.80\* | 16.34\* | 14.59\* | 281 53 47 71 64 58 |
| `breakers` | old | 24.33\* | 13.62\* | 12.31\* | 17.40\* | 16.02\* | 14.19\* | 277 53 46 74 64 58 |
| `breakers` | new | 10.81 | 1.35 | 1.95 | 2.73 | 2.76 | 8.02 | 253 32 45 49 55 73 |
| `breakers` | new | 10.83 | 1.31 | 2.00 | 2.78 | 2.77 | 8.06 | 254 32 44 49 55 74 |
| `breakers` | new | 11.06 | 1.33 | 1.91 | 2.65 | 7.55 | 3.14 | 260 32 45 49 57 71 |
| `shortage` | old | 48.50\* | 15.54 | 13.67 | 52.08\* | 20.32 | 41.83\* | 395 139 124 217 124 168 |
| `shortage` | new | 21.87 | 11.00 | 10.77 | 17.50 | 14.88 | 9.96 | 377 131 110 177 169 123 |
| `shortage` | new | 21.65 | 10.88 | 6.38 | 16.35 | 14.92 | 10.61 | 377 131 64 177 169 125 |
| `congestion` | old | 17.18 | 2.80 | 2.69 | 28.76\* | 42.63\* | 22.41\* | 333 51 47 82 72 68 |
| `congestion` | old | 18.64 | 3.34 | 3.07 | 38.81\* | 51.16\* | 24.58\* | 327 51 48 85 74 69 |
| `congestion` | new | 15.20 | 2.60 | 2.67 | 43.82\* | 18.72 | 16.72 | 314 51 50 122 68 68 |
| `congestion` | new | 16.80 | 2.69 | 2.76 | 51.19\* | 18.55 | 16.51 | 317 50 51 124 68 70 |
| `cascade` | old | 16.92 | 2.72 | 2.75 | 25.73\* | 25.70\* | 28.25\* | 338 48 47 131 116 120 |
| `cascade` | new | 16.00 | 2.62 | 2.66 | 12.59 | 13.71 | 18.12 | 318 49 48 161 156 170 |
| `cascade` | new | 17.01 | 2.61 | 2.67 | 12.70 | 13.85 | 17.84 | 318 48 47 158 153 171 |
| `narrow` | new | 6.37 | 1.78 | 1.69 | 2.93 | 2.68 | 2.35 | 20 5 4 8 7 6 |
| `switching` | new | 16.34 | 2.64 | 2.56 | 4.87 | 4.46 | 4.61 | 314 49 47 72 67 69 |
| `switching` | new, traced | 16.18 | 2.56 | 2.57 | 4.54 | 4.74 | 4.44 |  |
| `site` | new | 15.16 | 2.71 | 2.71 | 19.33 | 10.32 | 10.84 | 321 57 59 254 205 219 |
| `forty` | new | 54.87\*, **refused** | 19.53 | 11.80 | 21.77 | 14.39 | 23.83 | 80 51 21 57 54 67 |
| `forty` | new, traced | 54.91\*, **refused** | 18.72 | 12.12 | 20.20 | 14.93 | 22.22 |  |

The old program's one run of `forty` was stopped unfinished after 300 s, and left no figures. The new one's takes 155 s, with the writing of its workload. Central solves were not counted in the traced run of `switching`.

One run of the old program on another seed had these, as cold, calm and slowest hard. They are no fair comparison, since the seed matters.

| row | old, on another seed |
| --- | --- |
| `narrow`, on 16 busy cores | 7.5, 1.7, 3.9 |
| `switching` | 17, 3.1, 6.7 |
| `forty` | 40, 4.4, 17, with one central solve and no refusal |
| `site`, with no idle time | 17, 2.8, 21 and then 13 |

## What the runs show

- **`congestion` is slower in the interval when the ratings fall:** 44 and 51 s, against 29 and 39. It now plays seven rounds, not four, and still ends in the central solve.
  In one process it did not. So that is no test of whether a pool gives up the rounds: only a drill has leaders whose time runs out.
- **`forty`.** Its first leader is deposed after 11 s in both programs. The new one had six turns and 15 rounds in that interval, and changed its leader in each of the others.
  A round has a solve of 1.2 to 1.8 s, and the large region's report of 0.3 to 1 MB. The regions were asked for their data, the critical path waits from 31 s on, and the interval was refused 23 s later.
  In one process the rounds clear it, and the central solve failed its own check in both programs. `e5bbe847` [mends that](../bugs/market/terms-that-fade-away.md), and was not timed.
- **Honest leaders are deposed** in most of the intervals of `shortage`, `congestion` and `cascade` that take over 10 s, old and new. Mostly their share of the deadline has run out.
  In `shortage`, both programs' witnesses also log "it sends agents a header that it does not show the witnesses". Nobody was named.
- `breakers` has one interval of 8 s in each run, and not always the same one. We did not trace it.
- `brief` has not changed by more than its spread, but for a tenth of a second cold.

## A period of 4 s on six cores

    ../shared/research/e9d505a/limits/hard.py 10k+period=4 W --seed 731906 --intervals 8
    taskset -c 0-5 ./tieline drill W --out R

In one run of the new program, interval 1 was refused after 3.51 s. The others were saved in 1.01, 1.04, 0.96, 1.02, 1.07, 1.15 and 1.16.
The old program had all of 16 refused, on another seed and six cores of a busy machine.

## Traced

    ../shared/research/e9d505a/limits/hard.py 70k+switch=10+thin=10 W --seed 731906
    go run ./bench/spent W

That is `switching`. For `forty`, give `70k+giant=22+regions=40+switch=10+thin=10`. Each is one run of the new program, and [bench/README.md](../../bench/README.md#where-the-time-goes) defines the columns.

| row | interval | rounds | time | limit | distance + bytes + mathematics + syncs | time / limit | limit in two rounds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `switching` | 1 | 11 | 16.18 | 8.39 | 0.52 + 6.84 + 1.00 + 0.02 | 1.9 | 6.50 |
| | 2 | 3 | 2.56 | 1.00 | 0.19 + 0.67 + 0.13 + 0.01 | 2.6 | 0.84 |
| | 3 | 3 | 2.57 | 0.99 | 0.19 + 0.65 + 0.13 + 0.02 | 2.6 | 0.83 |
| | 4 | 4 | 4.54 | 1.46 | 0.23 + 0.95 + 0.26 + 0.02 | 3.1 | 1.04 |
| | 5 | 3 | 4.74 | 1.45 | 0.19 + 1.02 + 0.23 + 0.01 | 3.3 | 1.16 |
| | 6 | 3 | 4.44 | 1.53 | 0.19 + 1.08 + 0.25 + 0.01 | 2.9 | 1.22 |
| `forty` | 1, refused | 15 | 54.91 | 11.82 | 0.64 + 8.75 + 2.43 + 0.01 | 4.6 | 2.12 |
| | 2 | 6 | 18.72 | 8.32 | 0.31 + 5.47 + 2.54 + 0.00 | 2.2 | 4.14 |
| | 3 | 5 | 12.12 | 5.02 | 0.27 + 3.43 + 1.32 + 0.01 | 2.4 | 2.15 |
| | 4 | 4 | 20.20 | 6.59 | 0.23 + 5.11 + 1.24 + 0.00 | 3.1 | 4.50 |
| | 5 | 3 | 14.93 | 4.40 | 0.19 + 3.45 + 0.76 + 0.01 | 3.4 | 3.89 |
| | 6 | 6 | 22.22 | 7.92 | 0.31 + 6.17 + 1.44 + 0.00 | 2.8 | 4.63 |

The critical path follows. No packet was lost.

| row | interval | distance | lines to agents | lines from agents | lines between replicas | leader's solves | dispatch, checks | agents | replicas' loops | no core | syncs | timers | client |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `switching` | 1 | 0.79 | 7.57 | 0.91 | 0.90 | 3.40 | 0.76 | 0.31 | 0.79 | 0.15 | 0.02 | 0.49 | 0.09 |
| | 2 | 0.23 | 0.69 | 0.30 | 0.33 | 0.43 | 0.30 | 0.01 | 0.12 | 0.00 | 0.01 | 0.03 | 0.09 |
| | 3 | 0.23 | 0.67 | 0.27 | 0.31 | 0.50 | 0.29 | 0.03 | 0.12 | 0.00 | 0.02 | 0.04 | 0.08 |
| | 4 | 0.32 | 0.86 | 0.25 | 0.47 | 1.15 | 0.63 | 0.41 | 0.20 | 0.10 | 0.02 | 0.09 | 0.05 |
| | 5 | 0.28 | 1.37 | 0.23 | 0.37 | 1.05 | 0.59 | 0.32 | 0.18 | 0.19 | 0.02 | 0.09 | 0.06 |
| | 6 | 0.32 | 0.88 | 0.22 | 0.36 | 1.24 | 0.60 | 0.33 | 0.20 | 0.17 | 0.02 | 0.05 | 0.05 |
| `forty` | 1 | 1.05 | 1.05 | 11.59 | 1.57 | 10.00 | 1.18 | 3.37 | 2.12 | 0.02 | 0.02 | 22.95 | 0.00 |
| | 2 | 0.41 | 2.94 | 3.84 | 0.60 | 7.38 | 0.82 | 1.34 | 1.13 | 0.01 | 0.01 | 0.18 | 0.06 |
| | 3 | 0.35 | 0.39 | 3.56 | 0.53 | 5.06 | 0.54 | 1.07 | 0.44 | 0.01 | 0.01 | 0.13 | 0.04 |
| | 4 | 0.32 | 3.51 | 6.37 | 0.43 | 4.94 | 0.76 | 2.18 | 1.19 | 0.00 | 0.01 | 0.43 | 0.07 |
| | 5 | 0.28 | 3.12 | 3.67 | 0.24 | 2.29 | 1.20 | 2.42 | 1.33 | 0.00 | 0.01 | 0.33 | 0.04 |
| | 6 | 0.45 | 3.56 | 6.41 | 0.76 | 5.59 | 1.30 | 2.66 | 1.17 | 0.01 | 0.01 | 0.27 | 0.04 |

## After the correction of the central solve

One run each of `0b5d4b84`, on the same seed and kind of machine, not judged.

| row | cold | calm | slowest hard | MB | |
| --- | --- | --- | --- | --- | --- |
| `forty` | 56.47, **refused** | 12.44 | 22.45 | 118 27 22 57 54 67 | Its first interval still ends in a central solve. The correction did not save it. |
| `lists` | 24.24 | 7.23 | 11.01 | 370 84 81 96 90 95 | All were saved, with no central solve. `e9d505af` turns this list away. |

## A second timing

Old is `515aba9e`. New is `ef5641fb` (A), or `5bbcdcbb` (B), 17 commits later. **The new program had no refusal and no central solve, and `worst` now runs. Only `breakers` and `cascade` meet all their limits.**

The seed, 302145, was new. The command and the kind of machine are as above. Old and A took turns on one machine, a few rows at a time, and B had another. No answer was judged.
Apart from these runs, `judge-large` passed four intervals each of the dials of `forty` and `shortage` at 70,000 buses, on seed 550321. Those came from `tieline solve` at `8b31f4be`, and not from drills.
There was time for one run of most rows, and not for three. `forty-site` was not played. The host was busy for some minutes on each machine: **where it withheld over a tenth, trust only bytes and rounds.**

Seconds for each interval. A star marks a central solve. The warm-up comes before the first opening, and is in no interval. The drill prints it only if it takes over a second.

| row | program | withheld | warm-up: s, MB | 1, cold | 2, calm | 3, calm | 4 | 5 | 6 | rounds | MB in each |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `brief` | old | 0% | | 3.69 | 0.88 | 0.72 | 0.88 | 0.93 | 1.71 | 10 3 2 2 2 3 | 72 17 14 16 15 18 |
| `brief` | A | **35%** | | 2.54 | 1.09 | 0.90 | 1.10 | 1.08 | 1.17 | 10 3 2 2 2 2 | 31 16 14 14 15 16 |
| `brief` | B | **29%** | | 2.30 | 0.96 | 0.85 | 1.13 | 1.19 | 1.09 | 10 3 2 2 2 2 | 29 16 14 14 15 15 |
| `narrow` | A | 0% | | 4.01 | 1.12 | 1.04 | 1.27 | 1.26 | 2.02 | 10 2 2 2 2 4 | 12 4 4 4 5 7 |
| `breakers` | A | 4% | 4.7, 183 | 4.08 | 1.58 | 1.77 | 2.48 | 2.32 | 1.90 | 10 3 3 3 3 2 | 67 42 42 42 43 32 |
| `switching` | old | 0% | | 15.41 | 3.10 | 2.10 | 5.20 | 4.57 | 4.81 | 11 3 2 4 3 4 | 314 53 38 74 69 70 |
| `switching` | A | **26%** | 5.3, 210 | 9.48 | 3.16 | 2.75 | 7.08 | 4.86 | 4.92 | 11 3 2 4 3 4 | 106 59 40 77 61 60 |
| `switching` | B | **19%** | 5.7, 211 | 8.02 | 2.42 | 1.88 | 5.17 | 3.67 | 4.12 | 11 3 2 4 3 4 | 107 58 39 76 60 60 |
| `forty` | old | **44%** | | 35.75 | 5.42 | 3.92 | 20.96 | 20.04 | 19.53 | 12 3 2 3 4 4 | 82 17 12 37 40 43 |
| `forty` | A | **26%** | 3.9, 29 | 17.41 | 3.49 | 2.37 | 7.57 | 8.46 | 10.18 | 11 3 2 3 3 4 | 96 37 24 47 48 56 |
| `forty` | B | **32%** | 5.7, 29 | 14.77 | 3.86 | 3.42 | 10.98 | 6.19 | 6.43 | 11 3 2 3 3 4 | 96 37 25 47 48 56 |
| `site` | B | **25%** | 5.7, 209 | 6.63 | 2.07 | 1.64 | 15.61 | 9.38 | 9.72 | 11 3 2 8 2 3 | 111 68 49 208 1026 106 |
| `shortage` | old | 0% | | 28.24 | 11.32 | 14.04 | 18.28 | 12.21 | 9.99 | 14 5 5 6 3 3 | 441 126 135 178 128 127 |
| `shortage` | A | 0% | 6.0, 211 | 9.86 | 3.89 | 4.53 | 9.19 | 6.17 | 6.04 | 12 3 3 4 3 3 | 193 89 102 138 146 143 |
| `congestion` | old | 0% | | 15.28 | 3.29 | 2.12 | 49.92\* | 15.23 | 13.61 | 11 3 2 7 3 3 | 310 57 38 124 64 66 |
| `congestion` | A | 0% | 5.4, 210 | 6.98 | 2.14 | 1.56 | 15.53 | 9.75 | 7.69 | 11 3 2 6 3 3 | 106 59 39 114 80 80 |
| `cascade` | A | 0% | 5.2, 210 | 6.59 | 1.94 | 1.54 | 6.44 | 7.99 | 8.88 | 11 3 2 5 5 6 | 106 58 40 118 117 135 |
| `lists` | A | 1% | 5.1, 210 | 12.30 | 4.38 | 4.36 | 6.40 | 5.76 | 6.76 | 11 3 3 4 3 3 | 157 79 78 91 70 81 |
| `worst` | A | 0% | 5.3, 31 | 28.29 | 11.41 | 11.24 | 18.45 | 17.99 | 20.47 | 12 3 3 4 4 4 | 169 53 56 76 73 77 |

- **Much of the cold gain is work that moved.** In `congestion` the first interval fell from 15.3 s to 7.0, but to 12.4 with the warm-up. Its bytes, with the warm-up's, are the same.
- **No honest leader was deposed** in the new program, but the one that `site` cuts off. The old one deposed leaders in 11 of the 18 intervals of `forty`, `shortage` and `congestion`.
- The old program neither refused nor disclosed in `forty` on this seed, so these runs do not show that its refusal on the other seed is cured.
- `forty` sends twice the old bytes in a calm interval, and is quicker all the same.
- The 1,026 MB of `site` agree with what [short audits](short-audits.md) send between intervals, once for an absence.
- The quiet runs of `shortage` and `congestion` are the only fair pairs.

### Where the time goes now

**These limits count a witness's solves as well as the leader's,** so the ratios are too low. [Later tables](separate-machines.md) do not.

One traced run of B for each row, with `--intervals 4`, and 1% withheld from the leader at most. The warm-ups took 5.4, 2.2 and 6.8 s. No packet was lost.

| row | interval | rounds | time | limit | distance + bytes + mathematics + syncs | time / limit | limit in two rounds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `switching` | 1 | 11 | 7.14 | 3.73 | 0.54 + 1.51 + 1.66 + 0.03 | 1.9 | 1.23 |
| | 2 | 3 | 2.11 | 1.14 | 0.19 + 0.65 + 0.28 + 0.02 | 1.9 | 0.74 |
| | 3 | 2 | 1.71 | 0.92 | 0.15 + 0.52 + 0.24 + 0.02 | 1.9 | 0.84 |
| | 4 | 4 | 4.61 | 2.11 | 0.24 + 0.85 + 1.00 + 0.02 | 2.2 | 1.08 |
| `forty` | 1 | 11 | 13.65 | 6.52 | 0.52 + 3.47 + 2.52 + 0.00 | 2.1 | 2.05 |
| | 2 | 3 | 2.74 | 1.03 | 0.19 + 0.63 + 0.20 + 0.00 | 2.7 | 0.69 |
| | 3 | 2 | 1.77 | 0.68 | 0.14 + 0.38 + 0.15 + 0.00 | 2.6 | 0.63 |
| | 4 | 3 | 5.41 | 1.60 | 0.19 + 0.59 + 0.82 + 0.00 | 3.4 | 0.97 |
| `worst` | 1 | 12 | 29.01 | 13.37 | 0.56 + 8.05 + 4.76 + 0.00 | 2.2 | 5.92 |
| | 2 | 3 | 11.99 | 4.52 | 0.19 + 2.04 + 2.29 + 0.00 | 2.7 | 2.95 |
| | 3 | 3 | 11.42 | 4.43 | 0.19 + 1.90 + 2.35 + 0.00 | 2.6 | 2.30 |
| | 4 | 4 | 27.38 | 11.32 | 0.23 + 4.18 + 6.90 + 0.00 | 2.4 | 6.17 |

The critical path:

| row | interval | distance | lines to agents | lines from agents | lines between replicas | leader's solves | dispatch, checks | agents | replicas' loops | no core | syncs | timers | client |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `switching` | 1 | 0.96 | 0.99 | 0.62 | 0.02 | 3.27 | 0.58 | 0.07 | 0.40 | 0.03 | 0.01 | 0.05 | 0.14 |
| | 2 | 0.30 | 0.47 | 0.23 | 0.04 | 0.53 | 0.14 | 0.02 | 0.15 | 0.00 | 0.02 | 0.15 | 0.05 |
| | 3 | 0.22 | 0.39 | 0.13 | 0.02 | 0.37 | 0.24 | 0.02 | 0.10 | 0.01 | 0.03 | 0.12 | 0.06 |
| | 4 | 0.41 | 0.54 | 0.22 | 0.01 | 2.69 | 0.32 | 0.08 | 0.18 | 0.02 | 0.02 | 0.05 | 0.06 |
| `forty` | 1 | 0.85 | 1.88 | 2.43 | 0.15 | 5.96 | 0.28 | 1.47 | 0.47 | 0.01 | 0.01 | 0.10 | 0.04 |
| | 2 | 0.23 | 0.27 | 0.56 | 0.09 | 0.54 | 0.16 | 0.53 | 0.25 | 0.00 | 0.01 | 0.07 | 0.04 |
| | 3 | 0.21 | 0.32 | 0.22 | 0.00 | 0.31 | 0.14 | 0.36 | 0.10 | 0.00 | 0.01 | 0.05 | 0.04 |
| | 4 | 0.28 | 0.27 | 0.81 | 0.16 | 1.79 | 0.42 | 1.03 | 0.56 | 0.01 | 0.01 | 0.07 | 0.03 |
| `worst` | 1 | 0.82 | 3.41 | 4.73 | 0.43 | 11.27 | 1.63 | 4.59 | 1.06 | 0.01 | 0.01 | 0.95 | 0.11 |
| | 2 | 0.21 | 0.81 | 2.38 | 0.37 | 5.01 | 1.19 | 1.29 | 0.48 | 0.00 | 0.01 | 0.16 | 0.08 |
| | 3 | 0.25 | 0.88 | 1.52 | 0.16 | 5.09 | 1.26 | 1.36 | 0.58 | 0.01 | 0.01 | 0.21 | 0.10 |
| | 4 | 0.34 | 1.68 | 3.14 | 0.39 | 13.24 | 2.09 | 3.88 | 1.77 | 0.00 | 0.01 | 0.75 | 0.08 |

In interval 4, when half of the agents had finished each phase, when 90% had, and when the last had:

| row | opening reports in | last update out | its answers in | copies out | seals in | confirmations in |
| --- | --- | --- | --- | --- | --- | --- |
| `switching` | 0.08 / 0.13 / 0.16 | 3.58 / 3.61 / 3.62 | 3.74 / 3.80 / 3.80 | 4.29 / 4.35 / 4.38 | 4.32 / 4.38 / 4.41 | 4.51 / 4.56 / 4.56 |
| `forty` | 0.09 / 0.12 / 0.69 | 4.06 / 4.08 / 4.09 | 4.33 / 4.37 / 4.59 | 5.00 / 5.03 / 5.15 | 5.04 / 5.07 / 5.27 | 5.34 / 5.38 / 5.38 |
| `worst` | 0.15 / 0.21 / 2.02 | 19.28 / 19.30 / 19.32 | 20.16 / 20.25 / 21.52 | 23.82 / 25.58 / 26.23 | 24.02 / 26.00 / 27.10 | 27.17 / 27.29 / 27.29 |

Up to the 90%, the share of the time in percent, as the mean agent's and the leader's:

| row | disk | no core | computing | sending | waits for a line | for distance | for a replica's job | for others |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `switching` | 1; 1 | 4; 0 | 9; 78 | 5; 14 | 9; 5 | 5; 1 | 54; 1 | 12; 0 |
| `forty` | 0; 1 | 0; 0 | 5; 54 | 3; 13 | 4; 17 | 3; 4 | 45; 6 | 39; 4 |
| `worst` | 0; 0 | 0; 0 | 2; 66 | 2; 14 | 5; 11 | 1; 1 | 65; 4 | 26; 4 |

| row | the tails, s | who was last | where it lost most |
| --- | --- | --- | --- |
| `switching` | 0.14 | various regions | its line 35%, its own work 28%, the replicas' loops 27% |
| `forty` | 1.71 | the region of 15,475 buses, for 99% of that time | its own work 92% |
| `worst` | 5.86 | the region of 17,466 buses, for 89% | its own work 56%, sending its report 32% |

- **The leader's solves are now the largest part** of every cold and hard interval: from a third to 58%. Agents compute for under a tenth of a hard one, and mostly wait for the leader.
- **The ratio flatters `switching`.** The limit counts the solves' processor time, and that of a hard interval rose from 0.26 to 1.00 s. The solves' share of the path rose from 1.15 to 2.69 s.
  The seeds differ, so that is a lead to follow, and no proof of a loss. Against the earlier limit of 1.46 s the ratio is 3.2, as it was.
- **With 40 regions the tail is the one large region:** its own work, and its report on 10 Mbit/s.
- The hard interval of `worst` took 27 s here, against 18 to 20 untraced. The trace, the build and the workload's length all differ, and we did not find which matters.
- A cold interval still plays 10 to 12 rounds. With two, its limit would be a third to a half of what it is.

### Three runs of three rows

Old is `515aba9e` and new is `6625f1a4`, in turn, on seed 302145. These are medians and ranges in seconds, and were not judged. The host withheld 7% at most, but for `site`, which has had no quiet run.
Neither program had a refusal or a central solve. Two new runs logged a deposal after their last interval, and those logs were not kept.

| row | program | cold | calm | slowest hard | warm-up | runs |
| --- | --- | --- | --- | --- | --- | --- |
| brief | old | 3.69 (3.67-3.93) | 0.84 (0.82-0.88) | 1.79 (1.71-1.85) | | 3 |
| brief | new | 2.16 (2.16-2.21) | 0.78 (0.78-0.81) | 0.92 (0.91-0.98) | 1.1, 1.4, <=1 | 3 |
| switching | old | 16.78 (16.70-17.20) | 2.59 (2.43-2.81) | 5.57 (5.40-5.63) | | 3 |
| switching | new | 6.88 (6.72-7.06) | 1.86 (1.80-1.91) | 4.44 (4.25-4.46) | 5.7, 5.8, 6.0 | 3 |
| forty | old | 21.13 (20.69-21.66) | 3.60 (3.57-3.72) | 11.54 (11.19-12.27) | | 3 |
| forty | new | 14.05 (13.55-14.21) | 2.46 (2.42-2.48) | 7.01 (6.57-7.06) | 2.0, 2.0, 2.7 | 3 |
| forty-site | new | 13.87 | 2.35 | 16.37, away 3.76 | 2.4 | 1 |
| site, 53% withheld | new | 7.26 | 1.80 | 23.80, away 16.18 | 5.4 | 1 |

### A refusal on the worst day

    ../shared/research/e9d505a/limits/hard.py 70k+giant=22+regions=40+breakers=10+named=30000+lost-units=3000+ramps=1+reserves=5+losses=30+storm=30+thin=10+deadline=280 W --seed 550321 --intervals 4
    tieline solve W --out R

`judge-large` passes the first three intervals of `8b31f4be`, and fails the fourth, which is feasible and was refused: "region 1: an abridged report does not fit the report that it adds to". `6625f1a4` refuses it too, in 73 s for the whole run.
That was R34, which [is mended](../bugs/market/offers-of-reserve-counted-as-factors.md). The region has 18,278 buses.

## A third timing

Old is `6b98f595` and new is `cebe7800`. **The new program refused the cold interval of `worst` in two runs of three, after a central solve with nobody lying.** The old one refused all 18 of that row's intervals.
Only `narrow` and `breakers` meet all their limits.

The seed, 926417, was new. The command and the kind of machine are as above. The two programs took turns on `worst`, `forty` and `brief`. The new one played seven more rows once each, on another machine.
The answers were not judged. `site` and `forty-site` were not played: [separate machines](separate-machines.md) lost a site instead. Later commits, which change the checks of long lists, were not timed.

Medians in seconds, as cold / calm / slowest hard. Misses of the new program are in bold.

| row | old | new | limits | runs of each | withheld, % |
| --- | --- | --- | --- | --- | --- |
| `worst` | all refused | **54.8, refused** / **10.3** / **16.6** | 20 / 5 / 15 | 3 | 0 to 9 |
| `forty` | 19.1 / 2.97 / 9.78 | **14.6** / 2.49 / **8.07** | 9 / 2.5 / 3.5 | 3 | 0 to 3 |
| `brief` | 2.51 / 0.73 / 1.33 | 1.35 / **0.69** / **1.27** | 2 / 0.6 / 1 | 3 | 0 to 23 |
| `narrow` | | 3.01 / 1.00 / 1.72 | 5 / 1.2 / 2 | 1 | 0 |
| `breakers` | | 2.94 / 1.53 / 2.12 | 6 / 2 / 3 | 1 | 1 |
| `switching` | | 5.54 / **2.42** / **4.36** | 7.5 / 2 / 3 | 1 | 2 |
| `shortage` | | 8.15 / **3.76** / 7.30 | 10 / 3.5 / 8 | 1 | 2 |
| `congestion` | | 5.43 / **2.32** / **14.6** | 7.5 / 2 / 8 | 1 | 1 |
| `cascade` | | 5.47 / **2.28** / 10.4 | 7.5 / 2 / 15 | 1 | 2 |
| `lists` | | 9.68 / **4.24** / **7.62** | 15 / 3.5 / 6 | 1 | 7 |

Every run follows, each row's in the order played. A star marks a central solve, and R a refusal.

| row | program | withheld | warm-up: s, MB | 1, cold | 2, calm | 3, calm | 4 | 5 | 6 | rounds | MB in each |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `worst` | old | 5% | 11.6, 33 | 54.89\* R | 54.91\* R | 54.89\* R | 54.91\* R | 54.76 R | 54.79 R | 13 7 9 9 9 9 | 124 90 118 118 136 255 |
| `worst` | new | 0% | 3.6, 33 | 54.82\* R | 11.09 | 9.42 | 10.84 | 12.84 | 17.29 | 17 3 3 3 4 5 | 365 59 54 58 75 81 |
| `worst` | old | 0% | 6.1, 33 | 54.92\* R | 54.92\* R | 54.91\* R | 54.93\* R | 54.91\* R | 54.92\* R | 14 8 8 9 8 7 | 137 102 104 119 105 91 |
| `worst` | new | 9% | 5.1, 33 | 50.82 | 12.68 | 10.94 | 12.82 | 16.20 | 16.27 | 11 3 3 3 4 5 | 313 60 53 60 74 81 |
| `worst` | old | 2% | 9.6, 33 | 54.91\* R | 54.91\* R | 54.92\* R | 54.96\* R | 54.75 R | 54.92\* R | 14 8 8 10 9 7 | 137 102 101 137 132 91 |
| `worst` | new | 0% | 3.7, 33 | 54.79\* R | 11.45 | 9.11 | 10.92 | 12.22 | 16.60 | 16 3 3 3 4 5 | 356 59 52 59 74 81 |
| `forty` | old | 0% | 2.3, 31 | 19.13 | 3.43 | 2.44 | 7.85 | 10.10 | 7.89 | 11 3 2 4 4 3 | 107 37 23 72 75 63 |
| `forty` | new | 0% | 2.6, 31 | 14.60 | 2.82 | 2.16 | 7.86 | 7.53 | 8.07 | 7 3 2 4 4 3 | 81 31 20 64 68 61 |
| `forty` | old | 0% | 2.8, 31 | 19.02 | 3.43 | 2.51 | 7.62 | 9.17 | 8.23 | 11 3 2 4 4 3 | 107 37 24 72 75 64 |
| `forty` | new | 1% | 1.8, 31 | 14.57 | 2.90 | 2.43 | 5.57 | 7.37 | 8.14 | 7 3 2 4 4 3 | 82 31 20 60 68 61 |
| `forty` | old | 3% | 3.7, 31 | 20.52 | 3.72 | 2.76 | 8.10 | 9.78 | 7.46 | 11 3 2 4 4 3 | 107 36 23 72 75 63 |
| `forty` | new | 0% | 2.6, 31 | 14.03 | 2.81 | 2.13 | 7.71 | 7.11 | 8.02 | 7 3 2 4 4 3 | 80 32 20 64 68 61 |
| `brief` | old | 0% | | 2.22 | 0.73 | 0.67 | 0.82 | 1.11 | 1.32 | 10 2 2 2 3 4 | 29 14 14 14 17 22 |
| `brief` | new | 0% | 1.0, 43 | 1.35 | 0.69 | 0.68 | 0.83 | 1.07 | 1.28 | 5 2 2 2 3 4 | 21 14 14 14 17 21 |
| `brief` | old | **23%** | | 2.52 | 0.80 | 0.78 | 1.05 | 1.31 | 1.37 | 10 2 2 2 3 4 | 30 14 14 14 17 22 |
| `brief` | new | 0% | | 1.32 | 0.69 | 0.69 | 0.85 | 1.06 | 1.27 | 5 2 2 2 3 4 | 21 14 14 14 17 21 |
| `brief` | old | 8% | 1.0, 43 | 2.51 | 0.70 | 0.76 | 0.87 | 1.11 | 1.33 | 10 2 2 2 3 4 | 30 15 14 14 18 23 |
| `brief` | new | 0% | 1.0, 43 | 1.39 | 0.68 | 0.67 | 0.84 | 1.02 | 1.26 | 5 2 2 2 3 4 | 21 14 14 14 17 21 |
| `narrow` | new | 0% | 1.7, 5 | 3.01 | 1.00 | 1.01 | 1.72 | 1.26 | 1.23 | 6 2 2 4 3 2 | 9 4 4 6 5 5 |
| `breakers` | new | 1% | 5.5, 183 | 2.94 | 1.45 | 1.60 | 2.07 | 2.04 | 2.12 | 6 3 3 3 3 3 | 52 39 38 40 35 40 |
| `switching` | new | 2% | 5.5, 210 | 5.54 | 2.39 | 2.44 | 3.49 | 4.36 | 3.78 | 6 3 3 3 4 3 | 78 56 54 57 74 50 |
| `shortage` | new | 2% | 5.9, 212 | 8.15 | 3.79 | 3.74 | 7.30 | 5.70 | 6.21 | 7 3 3 4 3 4 | 135 84 82 131 135 161 |
| `congestion` | new | 1% | 5.1, 210 | 5.43 | 2.35 | 2.29 | 14.56 | 13.59 | 6.45 | 6 3 3 6 3 3 | 80 56 54 107 76 66 |
| `cascade` | new | 2% | 5.3, 210 | 5.47 | 2.40 | 2.16 | 9.65 | 9.86 | 10.35 | 6 3 3 6 5 5 | 79 56 55 128 120 128 |
| `lists` | new | 7% | 5.1, 210 | 9.68 | 3.72 | 4.75 | 6.94 | 7.62 | 6.23 | 7 3 3 4 4 3 | 123 66 74 97 100 80 |

- **In all three new runs of `worst` a leader was deposed in the cold interval,** which moved 313 to 365 MB. The run that saved it took 50.8 s. [A later trace](#why-the-cold-interval-was-refused) shows why.
  The new program deposed nobody in any other interval. The old one did so in every interval of `worst`.
- **`worst` depends heavily on the seed.** An earlier program saved all of seed 302145, with a cold interval of 28 s. One seed says little of this row.
- The clear gain is in the cold interval, which plays 5 to 7 rounds in `brief` and `forty`, and played 10 or 11. The other intervals of those rows play the rounds that they did.
- The calm and hard gains of `brief` are no larger than the old program's spread. Two of its old runs also had a busier host.
- `forty` meets its calm limit by 0.01 s, and one run of three missed it.
- **Calm intervals at 70,000 buses in 400 regions are slower than at the second timing:** 2.3 to 2.4 s against 1.7 to 1.9. So `cascade` no longer meets its limits.
  Interval 3 plays three rounds here, and played two. The seeds differ, and the old program did not play these rows, so a loss is neither shown nor ruled out.

### Why the cold interval was refused

One traced drill of `1f6576cc`, on that seed's first interval, was refused too. `tieline solve` saves it in 6 rounds and 17 s, so the solver is not at fault.

| at, s | what happened |
| --- | --- |
| 21.0 | The first leader had the answers that make a dispatch. Both witnesses deposed it as silent. |
| 24.2 | The second began a copy of **9.1 MB** for region 36, on 10 Mbit/s. That took 12.9 s. |
| 32.9 | It was deposed, having used its share of the deadline. The third began again. |
| 40.2 | Honest regions began to be left out. |

Copies were 89% of the 114 MB that the last leader sent, and one agent took in 27 MB of them. On other seeds the largest cold copy was 3.5 to 4.6 MB, and four fifths of such a copy were the terms of the huge region's lines, in its docket.
We did not take this copy apart, nor find why the first leader seemed silent. So there are three things to cure: the size of a cold copy, a new leader's sending it all again, and that silence.
[sides.md](sides.md) does that.

## A fourth timing

Old is `a71e1d42` and new is `8c976b59`. **Three rows of ten meet all their limits: `narrow`, `breakers` and `cascade`. On `worst` only the cold interval is clearly quicker, and the first calm one is slower.**
Both programs saved every interval, with no central solve, no leader deposed, and nobody named or left out. So this seed does not test the cure of [the refusal](#why-the-cold-interval-was-refused). [sides.md](sides.md) plays the seed that had it.

The seed, 468213, was new. The command and the kind of machine are as above, and a wrapper kept what the drill prints, for the warm-up. All runs had one machine.
The two programs took turns on `worst` and `forty`. The new one played eight more rows once each. **The answers were not judged.** `site` and `forty-site` were not played: [separate machines](separate-machines.md) lost a site instead.

Seconds, as the median and range of three runs. Misses of the new program are in bold.

| row | | old | new | limit | against the old range |
| --- | --- | --- | --- | --- | --- |
| `worst` | cold | 23.88 (23.45-25.54) | 17.41 (16.79-17.59) | 20 | 27% quicker |
| | calm | 6.94 (6.79-7.04) | **6.95** (6.89-7.26) | 5 | within it |
| | slowest hard | 15.99 (15.28-16.16) | **15.50** (14.90-15.89) | 15 | within it |
| `forty` | cold | 10.96 (10.84-10.97) | 8.56 (8.42-9.02) | 9 | 22% quicker |
| | calm | 2.16 (2.13-2.22) | 1.82 (1.74-1.85) | 2.5 | 16% quicker |
| | slowest hard | 6.21 (6.10-6.24) | **5.77** (5.76-5.77) | 3.5 | 7% quicker |

Every run follows, each row's in the order played. "Calm" is the mean of intervals 2 and 3, and is what the limit holds. The drill prints no warm-up of under a second.

| row | program | withheld | warm-up: s, MB | 1, cold | 2 | 3 | calm | 4 | 5 | 6 | limits | rounds | MB in each |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `worst` | old | 0% | 4.7, 31 | 25.54 | 7.75 | 6.14 | 6.94 | 16.16 | 16.06 | 16.05 | 20 / 5 / 15 | 7 2 2 5 4 4 | 141 39 38 107 100 100 |
| `worst` | new | 0% | 4.0, 46 | 16.79 | 8.34 | 5.43 | **6.89** | 14.43 | 14.42 | 14.90 | | 7 3 2 5 4 4 | 92 54 38 81 71 72 |
| `worst` | old | 0% | 4.1, 31 | 23.45 | 7.55 | 6.03 | 6.79 | 15.13 | 15.04 | 15.28 | | 7 2 2 5 4 4 | 138 38 38 107 98 101 |
| `worst` | new | 0% | 3.8, 42 | 17.59 | 8.81 | 5.71 | **7.26** | **15.89** | **15.63** | **15.17** | | 7 3 2 5 4 4 | 97 54 39 80 71 71 |
| `worst` | old | 1% | 3.3, 31 | 23.88 | 7.68 | 6.40 | 7.04 | 15.80 | 15.99 | 15.79 | | 7 2 2 5 4 4 | 138 38 38 107 98 100 |
| `worst` | new | 0% | 3.8, 42 | 17.41 | 8.51 | 5.40 | **6.95** | **15.50** | 14.84 | 14.24 | | 7 3 2 5 4 4 | 97 55 38 80 70 72 |
| `forty` | old | 0% | 2.1, 28 | 10.84 | 2.25 | 2.07 | 2.16 | 4.63 | 6.10 | 5.42 | 9 / 2.5 / 3.5 | 7 3 3 3 4 4 | 69 31 25 41 54 53 |
| `forty` | new | 0% | 2.5, 33 | 8.42 | 1.74 | 1.74 | 1.74 | **4.57** | **5.77** | **5.08** | | 7 2 2 3 4 4 | 56 21 20 34 46 46 |
| `forty` | old | 0% | 1.9, 28 | 10.97 | 2.35 | 2.10 | 2.22 | 4.64 | 6.21 | 5.49 | | 7 3 3 3 4 4 | 69 31 25 41 53 53 |
| `forty` | new | 0% | 2.0, 33 | **9.02** | 1.87 | 1.77 | 1.82 | **4.83** | **5.77** | **5.22** | | 7 2 2 3 4 4 | 57 21 20 34 45 46 |
| `forty` | old | 0% | 2.1, 28 | 10.96 | 2.22 | 2.04 | 2.13 | 4.36 | 6.24 | 5.48 | | 7 3 3 3 4 4 | 70 31 25 41 53 54 |
| `forty` | new | 0% | 1.8, 33 | 8.56 | 1.92 | 1.79 | 1.85 | **4.44** | **5.76** | **5.34** | | 7 2 2 3 4 4 | 57 21 20 34 46 45 |
| `brief` | new | 1% | | 1.55 | 0.89 | 0.69 | **0.79** | 0.97 | **1.02** | 0.84 | 2 / 0.6 / 1 | 6 3 2 3 3 2 | 23 16 15 16 17 15 |
| `narrow` | new | 0% | | 3.11 | 1.36 | 0.99 | 1.18 | 1.39 | 1.47 | 1.88 | 5 / 1.2 / 2 | 7 3 2 3 3 4 | 10 5 4 5 5 7 |
| `switching` | new | 1% | 6.6, 240 | 5.16 | 1.63 | 1.81 | 1.72 | **4.11** | **4.22** | **3.63** | 7.5 / 2 / 3 | 6 2 2 4 5 3 | 76 39 38 66 75 58 |
| `breakers` | new | 0% | 5.5, 190 | 2.96 | 1.15 | 1.12 | 1.13 | 2.02 | 2.04 | 1.67 | 6 / 2 / 3 | 6 2 2 3 3 2 | 52 28 28 40 41 30 |
| `shortage` | new | 0% | 6.0, 241 | 7.81 | 4.06 | 3.25 | **3.65** | 7.00 | 6.44 | 5.74 | 10 / 3.5 / 8 | 7 3 2 4 3 3 | 132 98 67 130 134 130 |
| `congestion` | new | 0% | 6.8, 239 | 5.18 | 1.65 | 1.64 | 1.65 | **12.25** | 4.47 | **8.21** | 7.5 / 2 / 8 | 6 2 2 6 2 3 | 76 39 38 109 56 65 |
| `cascade` | new | 0% | 6.1, 239 | 5.03 | 1.58 | 1.64 | 1.61 | 8.02 | 8.60 | 11.23 | 7.5 / 2 / 15 | 6 2 2 6 6 6 | 77 41 38 118 121 129 |
| `lists` | new | 0% | 7.8, 294 | 8.52 | 3.53 | 3.96 | **3.74** | **6.42** | **6.81** | 5.70 | 15 / 3.5 / 6 | 7 3 3 3 4 3 | 124 65 73 75 89 79 |

- **Interval 2 of `worst` has lost:** three rounds and 8.3 to 8.8 s, against two and 7.6 to 7.8, in every run. Interval 3 gains about as much, so their mean is unchanged. We did not trace the third round.
- The hard intervals of `worst` move about a quarter fewer bytes, but the slowest is within the old program's spread. So is interval 4 of `forty`.
- Both cold gains lie outside the old spread, with the same seven rounds. The warm-up is no longer for them, though it moves 5 to 15 MB more.
- `forty` meets its cold limit in two runs of three, and `worst` its hard limit in one. `narrow` meets its calm limit by 0.02 s, in its one run.
- **The warm-up at 70,000 buses in 400 regions is longer than at the third timing:** 6.0 to 7.8 s and 239 to 294 MB, against 5.1 to 5.9 and 210.
  Calm intervals of `switching`, `congestion` and `cascade` are back to two rounds, and take 1.6 to 1.7 s against 2.3 to 2.4.
  The seeds differ and the old program did not play these rows, so neither is a fair comparison.

### The other rows, and a fair comparison

These are of `ef1e31e0`, on the new seed 259147 but for `worst`. None was judged. The two programs took turns on `switching`.

| row | program | cold | calm | slowest hard | away | MB in each | withheld, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `switching` | `a71e1d42` | 5.73, 5.27, 5.66 | **2.41, 2.33, 2.44** | **5.04, 4.39, 4.66** | | 80 56 54 66 60 51 | 9, 2, 8 |
| | new | 5.35, 5.71, 5.20 | 1.74, 1.84, 1.76 | **4.17, 4.46, 4.12** | | 77 39 39 66 58 51 | 1, 0, 1 |
| `site` | new | 5.40 | 1.81 | **15.79** | **5.07** | 81 49 49 173 886 83 | 2 |
| `forty-site` | new | **11.32** | 2.19 | **14.12** | 3.14 | 56 22 21 72 43 23 | 0 |
| `worst`, seed 926417 | new | **24.60** | **8.10** | **15.70** | | 136 51 51 53 64 77 | 0 |

So the calm gain of `switching` is real, and its bytes fall by 30%. Its cold and hard figures overlap the old ones, which had a busier host. The seed of `worst` that had been refused was saved, with no central solve.
