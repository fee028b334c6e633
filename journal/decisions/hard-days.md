# The hard days, before and after

At `e9d505af` four of the [hard days](../../docs/performance.md) ended in central solves. The solver was changed to cure that, and was tried in one process, by `internal/lab/scale`.
Here real processes play `e9d505af` (old) and `fa79b2ae` (new). **Three of the four no longer disclose their data. `congestion` is not, and `forty` had an interval refused.** No row meets all its limits.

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
