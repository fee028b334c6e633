# Where the time goes at full size

This was measured at `e9d505af`, on 41 machines, with [a prototype of the trace](time-at-full-size/trace.patch). Later tables come from [`bench/spent`](../../bench/README.md#where-the-time-goes).
[That counts the limit](trace.md#against-the-prototype) a little lower.

**The question.** On one machine all parties share 32 cores, so computing cannot be told from waiting for a core, and no real TCP is involved.
Where does the time go when parties have their own processors and real capped lines?

**The answer,** at `e9d505af`, on 41 virtual machines. A typical interval takes 1.5 to 2.2 times its limit. Agents compute for 1 to 10% of it, and otherwise mostly wait.

- **9,000 buses:** 1.22 s typically, and 2.09 at the slowest of 118. Distance, the replicas' lines and lost packets are two thirds of that.
- **70,000 buses:** 3.0 s warm in 400 regions, and 4.8 in 40. The leader's solves come first. In 40 regions the largest region's reports cost as much or more.
- **A lost site:** 21 to 24 s, and then 10 to 11 s in each interval until it is back. Audits are the largest cost that lasts. Losing the leader's site costs about the same as losing another.

The sites are A, B and C. The first leader is on A, and the client on B. `70k/400` means 70,000 buses and 400 agents.
"Lost" means cut off silently, 4 s into a shortage. "Away" is the next interval.

## Time and limit

Times are seconds, from the opening until the client has verified the dispatch. The limit is that of the typical interval.

| case | n | rounds | typical | slowest | limit | distance + bytes + mathematics + syncs | typical / limit | limit in two rounds | withheld, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 118 | 2 to 5 | 1.22 | 2.09 | 0.60 | 0.29 + 0.23 + 0.07 + 0.01 | 2.0 | 0.47 | 21; 64 |
| 9k/400 cold | 2 | 10 to 11 | 4.69 | 5.57 | 2.71 | 0.93 + 1.58 + 0.19 + 0.01 | 1.7 | 1.46 | 33; 72 |
| 70k/400 warm | 6 | 2 to 3 | 3.04 | 5.75 | 1.40 | 0.29 + 0.73 + 0.37 + 0.02 | 2.2 | 1.14 | 15; 68 |
| 70k/400 shortage | 3 | 2 to 4 | 4.96 | 5.75 | 2.74 | 0.36 + 0.92 + 1.43 + 0.02 | 1.8 | 1.72 | 5; 1 |
| 70k/400 cold | 3 | 11 to 12 | 16.72 | 17.21 | 9.88 | 0.93 + 6.89 + 2.05 + 0.02 | 1.7 | 6.93 | 29; 27 |
| 70k/400 C lost | 1 | 6 | 22.10 | 22.10 | 11.58 | 0.15 + 7.21 + 4.20 + 0.02 | 1.9 | 8.42 | 20; 20 |
| 70k/400 A lost | 1 | 6 | 20.71 | 20.71 | 11.57 | 0.38 + 7.28 + 3.91 + 0.01 | 1.8 | 8.07 | 1; 1 |
| 70k/400 site away | 2 | 2 | 10.82 | 11.37 | 7.37 | 0.07 + 6.59 + 0.69 + 0.01 | 1.5 | 7.37 | 38; 23 |
| 70k/40 warm | 6 | 3 | 4.82 | 7.48 | 2.92 | 0.29 + 1.97 + 0.65 + 0.01 | 1.7 | 2.05 | 4; 6 |
| 70k/40 shortage | 3 | 3 to 5 | 10.23 | 10.24 | 5.20 | 0.45 + 2.43 + 2.32 + 0.01 | 2.0 | 2.84 | 4; 1 |
| 70k/40 cold | 3 | 12 | 19.67 | 20.22 | 9.85 | 1.01 + 5.86 + 2.98 + 0.01 | 2.0 | 3.01 | 22; 33 |
| 70k/40 C lost | 1 | 6 | 21.36 | 21.36 | 9.92 | 0.15 + 5.75 + 4.01 + 0.01 | 2.2 | 5.83 | 13; 13 |
| 70k/40 A lost | 1 | 5 | 23.52 | 23.52 | 10.47 | 0.33 + 5.18 + 4.96 + 0.01 | 2.2 | 6.45 | 21; 21 |
| 70k/40 site away | 2 | 2 to 3 | 10.39 | 10.94 | 4.92 | 0.18 + 4.21 + 0.53 + 0.01 | 2.1 | 4.92 | 8; 0 |
| 10k/400, 150 rounds | 2 | 148 to 150 | 38.24 | 40.53 | 17.40 | 10.78 + 5.46 + 1.15 + 0.01 | 2.2 |  | 17; 41 |

Only the first row has enough intervals for a slowest 1%. Its 90th percentile is 1.61, and its second slowest 1.97.

"Withheld" is the steal time of the leader's machine, in the typical interval and the slowest. **It was high, and it inflates the slowest times.**
One interval of `70k/400` took 3.04 s at 15%, and 5.75 at 68%. At 9,000 buses, three rounds took 1.05 s under 10%, and 1.34 over 25%.

**The limit is an estimate from measured parts.** It keeps today's rounds and message sizes. Its parts are added, though some can overlap.

| part | how it is counted |
| --- | --- |
| distance | One trip for the opening reports. One round trip to the farthest site for each round, since a certificate needs only a quorum. Then the copies out, the seals back, receipts and confirmations. With the leader on A that is 40 ms, 80 a round, and 85. |
| bytes | Each report, update, copy, audit and skeleton crosses once, and so does the client's document. A step takes as long as its fullest line. Copies, audits and skeletons are spread over all live replicas. |
| mathematics | The leader's processor time for its solves and one dispatch, over 8 cores. Agents, witnesses and signatures count for nothing. |
| syncs | Four in a row, at the measured median of about 3 ms. |

The limit in two rounds keeps only the last ordinary round, and the longest solve. Neither limit has any time for noticing a lost site.

## What the interval waited for

This is the critical path, traced back from the client through each message and job. A "line" is time in a queue or on a full line, beyond the distance.

| case | distance | lost packets | lines to agents | lines from agents | lines between replicas | leader's solves | dispatch, checks | agents | replicas' loops | syncs | timers | client | in all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 0.39 | 0.15 | 0.21 | 0.05 | 0.04 | 0.10 | 0.07 | 0.05 | 0.08 | 0.04 | 0.05 | 0.03 | 1.26 |
| 9k/400 cold | 1.51 | 0.36 | 1.54 | 0.18 | 0.19 | 0.64 | 0.11 | 0.16 | 0.33 | 0.02 | 0.06 | 0.03 | 5.13 |
| 70k/400 warm | 0.24 | 0.27 | 0.67 | 0.06 | 0.21 | 1.30 | 0.51 | 0.20 | 0.17 | 0.03 | 0.13 | 0.10 | 3.88 |
| 70k/400 shortage | 0.22 | 0.22 | 0.61 | 0.05 | 0.32 | 1.89 | 0.72 | 0.12 | 0.21 | 0.05 | 0.19 | 0.10 | 4.67 |
| 70k/400 cold | 1.18 | 1.10 | 7.06 | 0.16 | 0.64 | 3.07 | 1.09 | 0.77 | 0.95 | 0.03 | 0.08 | 0.17 | 16.29 |
| 70k/400 C lost | 0.31 | 0.66 | 8.31 | 0.04 | 0.70 | 8.84 | 1.16 | 0.12 | 0.45 | 0.04 | 1.34 | 0.12 | 22.10 |
| 70k/400 A lost | 0.59 | 0.33 | 8.38 | 0.16 | 0.70 | 4.89 | 1.63 | 0.17 | 0.53 | 0.04 | 3.14 | 0.13 | 20.71 |
| 70k/400 site away | 0.26 | 0.15 | 8.29 | 0.08 | 0.15 | 1.02 | 0.56 | 0.18 | 0.21 | 0.06 | 0.04 | 0.10 | 11.09 |
| 70k/40 warm | 0.11 | 0.00 | 0.41 | 1.59 | 0.17 | 1.13 | 0.69 | 0.85 | 0.26 | 0.02 | 0.10 | 0.07 | 5.40 |
| 70k/40 shortage | 0.11 | 0.00 | 0.46 | 1.91 | 0.33 | 3.74 | 1.14 | 1.16 | 0.29 | 0.03 | 0.01 | 0.08 | 9.24 |
| 70k/40 cold | 0.51 | 0.22 | 2.55 | 5.42 | 0.70 | 4.82 | 1.06 | 3.13 | 0.85 | 0.03 | 0.25 | 0.11 | 19.64 |
| 70k/40 C lost | 0.15 | 0.00 | 4.61 | 2.26 | 0.39 | 7.59 | 1.75 | 1.63 | 0.56 | 0.02 | 2.32 | 0.07 | 21.36 |
| 70k/40 A lost | 0.68 | 0.00 | 5.64 | 1.22 | 0.35 | 6.25 | 2.08 | 2.89 | 0.58 | 0.05 | 3.71 | 0.08 | 23.52 |
| 70k/40 site away | 0.32 | 0.00 | 4.91 | 0.89 | 0.08 | 1.40 | 0.76 | 1.91 | 0.18 | 0.02 | 0.11 | 0.08 | 10.66 |
| 10k/400, 150 rounds | 14.77 | 5.91 | 8.62 | 0.86 | 1.40 | 3.30 | 0.42 | 1.16 | 1.52 | 0.07 | 1.31 | 0.05 | 39.38 |

## Phases

Each cell says when half of the agents had finished, when 90% had, and when the last one had. "In" means that the leader has it.
The pool needs only a quorum's confirmations, so the last can come after the client has finished.

| case |  | opening reports in | last update out | its answers in | copies out | seals in | confirmations in | verified |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9k/400 warm | typical | 0.01 / 0.05 / 0.06 | 0.54 / 0.55 / 0.58 | 0.66 / 0.71 / 0.73 | 0.90 / 0.98 / 1.01 | 0.93 / 1.02 / 1.06 | 1.14 / 1.21 / 1.38 | 1.22 |
|  | slowest | 0.03 / 0.06 / 0.06 | 1.29 / 1.30 / 1.31 | 1.37 / 1.41 / 1.50 | 1.68 / 1.76 / 1.84 | 1.71 / 1.80 / 1.85 | 1.94 / 2.03 / 2.06 | 2.09 |
| 9k/400 cold | typical | 0.02 / 0.06 / 0.08 | 4.00 / 4.01 / 4.02 | 4.10 / 4.14 / 4.23 | 4.38 / 4.45 / 4.53 | 4.40 / 4.47 / 4.54 | 4.61 / 4.68 / 4.68 | 4.69 |
|  | slowest | 0.08 / 0.13 / 0.15 | 4.77 / 4.79 / 4.83 | 4.95 / 4.99 / 4.99 | 5.24 / 5.31 / 5.36 | 5.28 / 5.34 / 5.39 | 5.50 / 5.64 / 5.65 | 5.57 |
| 70k/400 warm | typical | 0.06 / 0.08 / 0.12 | 1.12 / 1.17 / 1.22 | 1.44 / 1.51 / 1.53 | 2.26 / 2.62 / 2.77 | 2.27 / 2.64 / 2.79 | 2.86 / 2.96 / 2.96 | 3.04 |
|  | slowest | 0.12 / 0.21 / 0.24 | 3.39 / 3.46 / 3.51 | 3.96 / 4.09 / 4.16 | 5.13 / 5.45 / 5.48 | 5.16 / 5.47 / 5.50 | 5.61 / 5.74 / 5.76 | 5.75 |
| 70k/400 shortage | typical | 0.07 / 0.12 / 0.13 | 3.02 / 3.10 / 3.18 | 3.47 / 3.57 / 3.69 | 4.36 / 4.58 / 4.66 | 4.38 / 4.61 / 4.69 | 4.75 / 4.83 / 4.99 | 4.96 |
|  | slowest | 0.05 / 0.09 / 0.10 | 3.51 / 3.60 / 3.63 | 3.93 / 4.03 / 4.05 | 4.92 / 5.32 / 5.39 | 4.94 / 5.34 / 5.49 | 5.57 / 5.67 / 5.74 | 5.75 |
| 70k/400 cold | typical | 0.12 / 0.19 / 0.32 | 14.06 / 14.16 / 14.18 | 14.65 / 14.74 / 14.76 | 15.64 / 16.03 / 16.13 | 15.65 / 16.05 / 16.16 | 16.28 / 16.38 / 16.38 | 16.72 |
|  | slowest | 0.11 / 0.18 / 0.50 | 15.06 / 15.14 / 15.15 | 15.41 / 15.51 / 15.53 | 16.44 / 16.76 / 16.85 | 16.47 / 16.78 / 16.90 | 16.98 / 17.13 / 17.13 | 17.21 |
| 70k/400 C lost | the one | 0.06 / 0.10 / 0.11 | 12.44 / 12.53 / 12.55 | 12.79 / 12.82 / 12.89 | 13.76 / 14.02 / 14.48 | 20.63 / 21.54 / 21.79 | 21.84 / 21.86 / 21.87 | 22.10 |
| 70k/400 A lost | the one | 0.05 / 0.09 / 0.10 | 10.63 / 10.70 / 10.73 | 11.41 / 11.43 / 11.50 | 12.20 / 12.62 / 13.13 | 19.20 / 20.08 / 20.33 | 20.46 / 20.46 / 20.49 | 20.71 |
| 70k/400 site away | typical | 0.05 / 0.09 / 0.10 | 1.40 / 1.48 / 1.49 | 1.72 / 1.76 / 1.77 | 2.59 / 2.83 / 3.60 | 9.39 / 10.25 / 10.56 | 10.64 / 10.64 / 10.68 | 10.82 |
|  | slowest | 0.05 / 0.09 / 0.16 | 1.02 / 1.09 / 1.09 | 1.61 / 1.66 / 1.67 | 2.56 / 2.84 / 3.29 | 9.90 / 10.77 / 11.00 | 11.15 / 11.15 / 11.21 | 11.37 |
| 70k/40 warm | typical | 0.08 / 0.27 / 0.71 | 2.97 / 2.98 / 3.01 | 3.31 / 3.43 / 4.04 | 4.36 / 4.45 / 4.54 | 4.39 / 4.49 / 4.66 | 4.69 / 4.75 / 4.75 | 4.82 |
|  | slowest | 0.07 / 0.36 / 1.15 | 4.93 / 4.94 / 4.97 | 5.21 / 5.33 / 6.16 | 6.61 / 6.81 / 7.29 | 6.63 / 6.92 / 7.32 | 7.35 / 7.41 / 7.41 | 7.48 |
| 70k/40 shortage | typical | 0.12 / 0.28 / 0.86 | 7.64 / 7.65 / 7.72 | 8.19 / 8.31 / 9.03 | 9.43 / 9.58 / 9.81 | 9.46 / 9.62 / 10.05 | 10.08 / 10.15 / 10.15 | 10.23 |
|  | slowest | 0.08 / 0.33 / 0.80 | 7.81 / 7.83 / 7.88 | 8.42 / 8.54 / 9.33 | 9.73 / 9.86 / 9.92 | 9.75 / 9.89 / 10.05 | 10.11 / 10.17 / 10.17 | 10.24 |
| 70k/40 cold | typical | 0.08 / 0.20 / 0.73 | 15.96 / 15.98 / 16.01 | 16.62 / 16.77 / 17.55 | 18.52 / 18.99 / 19.30 | 18.55 / 19.04 / 19.34 | 19.46 / 19.53 / 19.53 | 19.67 |
|  | slowest | 0.08 / 0.17 / 0.69 | 16.43 / 16.47 / 16.49 | 16.96 / 17.12 / 18.10 | 19.18 / 19.67 / 19.95 | 19.20 / 19.77 / 20.03 | 20.09 / 20.16 / 20.16 | 20.22 |
| 70k/40 C lost | the one | 0.07 / 0.29 / 0.81 | 14.43 / 14.45 / 14.49 | 15.02 / 15.37 / 16.00 | 16.37 / 16.89 / 17.18 | 20.27 / 20.91 / 21.16 | 21.21 / 21.21 / 21.21 | 21.36 |
| 70k/40 A lost | the one | 0.10 / 0.33 / 0.91 | 13.37 / 13.40 / 13.40 | 13.99 / 14.06 / 14.12 | 14.72 / 15.15 / 15.53 | 21.93 / 23.16 / 23.25 | 23.37 / 23.38 / 23.38 | 23.52 |
| 70k/40 site away | typical | 0.08 / 0.17 / 0.23 | 1.11 / 1.12 / 1.13 | 1.57 / 1.63 / 1.70 | 2.18 / 2.73 / 3.00 | 8.53 / 10.13 / 10.19 | 10.29 / 10.30 / 10.30 | 10.39 |
|  | slowest | 0.06 / 0.38 / 1.03 | 3.85 / 3.87 / 3.93 | 4.41 / 4.58 / 5.26 | 5.54 / 5.93 / 6.29 | 9.52 / 10.43 / 10.70 | 10.75 / 10.76 / 10.77 | 10.94 |
| 10k/400, 150 rounds | typical | 0.02 / 0.05 / 0.09 | 37.68 / 37.69 / 37.70 | 37.77 / 37.79 / 37.79 | 37.92 / 37.98 / 38.02 | 37.94 / 38.00 / 38.06 | 38.11 / 38.18 / 38.29 | 38.24 |
|  | slowest | 0.02 / 0.04 / 0.09 | 39.52 / 39.54 / 39.72 | 39.80 / 39.84 / 39.91 | 40.08 / 40.13 / 40.17 | 40.12 / 40.16 / 40.53 | 40.44 / 40.53 / 40.56 | 40.53 |

## Up to the 90%

Each phase counts until its 90% mark. Each cell is a percentage of that time: the mean agent's, and then the last leader's.
"Line" and "distance" mean that a message for that party is queued or in flight. "Others" means that the pool is busy with other agents, or waits on a timer.

| case | computing | no core | disk | sending | wait: line | wait: distance | wait: replica's job | wait: others |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9k/400 warm | 1; 33 | 0; 1 | 2; 1 | 5; 37 | 15; 17 | 8; 9 | 20; 0 | 49; 1 |
| 9k/400 cold | 1; 35 | 0; 3 | 0; 0 | 6; 37 | 27; 13 | 7; 6 | 20; 0 | 39; 6 |
| 70k/400 warm | 2; 62 | 1; 1 | 1; 1 | 5; 27 | 13; 3 | 3; 2 | 54; 3 | 22; 1 |
| 70k/400 shortage | 1; 59 | 0; 0 | 1; 1 | 6; 31 | 13; 3 | 3; 2 | 64; 3 | 12; 0 |
| 70k/400 cold | 2; 38 | 1; 0 | 0; 0 | 4; 48 | 16; 5 | 2; 3 | 31; 1 | 44; 4 |
| 70k/400 C lost | 2; 58 | 0; 0 | 0; 0 | 2; 31 | 36; 1 | 0; 0 | 46; 4 | 13; 6 |
| 70k/400 A lost | 2; 33 | 0; 0 | 0; 0 | 2; 34 | 38; 2 | 1; 1 | 39; 21 | 18; 9 |
| 70k/400 site away | 3; 39 | 0; 0 | 0; 0 | 2; 55 | 69; 1 | 1; 1 | 14; 2 | 11; 1 |
| 70k/40 warm | 2; 37 | 0; 0 | 0; 1 | 5; 35 | 4; 14 | 2; 4 | 38; 7 | 48; 2 |
| 70k/40 shortage | 1; 52 | 0; 0 | 0; 0 | 4; 24 | 3; 10 | 2; 3 | 60; 8 | 29; 3 |
| 70k/40 cold | 2; 39 | 0; 0 | 0; 0 | 4; 35 | 7; 15 | 2; 2 | 37; 4 | 48; 5 |
| 70k/40 C lost | 4; 44 | 0; 0 | 0; 0 | 2; 38 | 16; 7 | 0; 1 | 45; 7 | 32; 3 |
| 70k/40 A lost | 9; 32 | 0; 0 | 0; 0 | 2; 34 | 19; 4 | 1; 5 | 47; 19 | 23; 6 |
| 70k/40 site away | 10; 24 | 0; 0 | 0; 0 | 2; 59 | 37; 7 | 1; 1 | 21; 5 | 29; 4 |
| 10k/400, 150 rounds | 1; 23 | 0; 1 | 0; 0 | 4; 21 | 17; 33 | 10; 15 | 17; 2 | 50; 4 |

## Why the last were last

The tail is the time from 90% to the last, added up over an interval's phases. Not all of it is on the critical path.
The reason is the step in which the last agent lost most against those at 90%.

| case | sum, mean s | in which phases | where the last agent lost most | its site |
| --- | --- | --- | --- | --- |
| 9k/400 warm | 0.49 | answers 22%, certificate 18% | lost packet 45%, line down: Certificate 10%, compute: agent 7%, timer: leader 6% | C 52% |
| 9k/400 cold | 1.29 | answers 38%, certificate 29% | lost packet 54%, compute: agent 11%, line down: Update 9%, line down: Final 8% | C 83% |
| 70k/400 warm | 0.56 | seals 22%, answers 17% | lost packet 41%, line down: Final 22%, no core: agent 11%, timer: leader 8% | A 43% |
| 70k/400 shortage | 0.66 | answers 31%, certificate 16% | lost packet 31%, compute: agent 21%, line down: Update 9%, job: witness's check 8% | A 47% |
| 70k/400 cold | 2.00 | answers 38%, update 22% | lost packet 53%, no core: agent 15%, line down: Final 9%, line down: Certificate 8% | C 52% |
| 70k/400 C lost | 1.36 | copies 34%, certificate 21% | line down: Final 34%, lost packet 34%, line down: AuditReply 19%, line down: Certificate 4% | A 59% |
| 70k/400 A lost | 1.23 | copies 41%, seals 21% | line down: Final 62%, lost packet 16%, line down: Certificate 7%, line down: Update 6% | B 80% |
| 70k/400 site away | 1.01 | copies 60%, seals 27% | line down: Final 60%, line down: AuditReply 27%, lost packet 4% | A 58% |
| 70k/40 warm | 2.12 | answers 52%, opening 25% | line up: Report 67%, line down: Final 17%, compute: agent 12% | A 99% |
| 70k/40 shortage | 2.67 | answers 49%, opening 30% | line up: Report 62%, compute: agent 17%, line down: Final 15%, line down: Update 5% | A 97% |
| 70k/40 cold | 7.22 | answers 79%, opening 8% | line up: Report 62%, compute: agent 26%, line down: Final 8% | A 96% |
| 70k/40 C lost | 2.96 | answers 58%, opening 17% | line up: Report 64%, compute: agent 11%, line down: Final 10%, line down: AuditReply 8% | A 100% |
| 70k/40 A lost | 1.63 | opening 36%, answers 34% | compute: agent 36%, line up: Report 34%, line down: Final 23%, line down: AuditReply 6% | A 59% |
| 70k/40 site away | 1.39 | answers 33%, opening 26% | line up: Report 35%, compute: agent 24%, line down: Final 23%, line down: AuditReply 12% | A 83% |
| 10k/400, 150 rounds | 14.27 | answers 40%, update 32% | lost packet 56%, line down: Certificate 18%, line down: Update 9%, compute: agent 7% | A 44% |

- **Among 400 agents it is most often a fault of the network:** one lost packet. Next comes waiting for others, at the end of a replica's queue. That comes first once a site is gone.
- **Among 40 it is more work.** The region of 15,194 buses was last in 36 of one run's 37 phases of reports.
- **A slower machine** matters at the leader. An agent that lacked a core explains up to 15% of a tail.

## Bytes

These are mean MB an interval, after packing. TLS and TCP add about 7% on a full line. A replica's line carries 12.5 MB a second, and an agent's 1.25.
The witness is the busier one. In the 150 rounds all replicas led in turn.

| case | leader out | leader in | witness out | busiest agent out | busiest agent in |
| --- | --- | --- | --- | --- | --- |
| 9k/400 warm | **3.67**: Final 1.51; Update 0.80; Round 0.74; Lock 0.28 | **1.79**: Report 0.80; Share 0.48; Report, passed on 0.43 | **1.95**: Final 1.30; Certificate 0.33; Report, passed on 0.21 | **0.04**: Report 0.04 | **0.04**: Final 0.04 |
| 9k/400 cold | **19.13**: Survey 11.81; Update 3.08; Round 2.11; Final 1.36 | **7.53**: Report 2.78; Report, passed on 2.69; Share 1.45 | **15.86**: Survey 11.73; Certificate 1.47; Final 1.34; Report, passed on 1.18 | **0.23**: Report 0.20 | **0.15**: Survey 0.09; Final 0.05; Update 0.01 |
| 70k/400 warm | **15.85**: Final 7.91; Report, passed on 3.66; Round 2.35; Update 1.32 | **4.79**: Report 3.25; Report, passed on 0.70; Share 0.44 | **3.25**: Final 2.29; Report, passed on 0.43 | **0.05**: Report 0.04 | **0.07**: Final 0.06; Update 0.01 |
| 70k/400 shortage | **20.01**: Final 8.44; Report, passed on 5.06; Round 4.06; Update 1.71 | **7.31**: Report 4.56; Report, passed on 1.74; Share 0.54 | **4.03**: Final 2.16; Report, passed on 1.39 | **0.06**: Report 0.05 | **0.08**: Final 0.07; Update 0.01 |
| 70k/400 cold | **100.52**: Survey 65.54; Final 11.40; Round 8.96 | **19.28**: Report 10.84; Lines 3.41; Report, passed on 1.76; Share 1.60 | **71.83**: Survey 65.05 | **0.19**: Report 0.16 | **0.62**: Survey 0.49; Final 0.11 |
| 70k/400 C lost | **112.49**: AuditReply 89.45 | **9.90**: Report 6.75; Share 1.05; heartbeats, vault 0.93 | **95.26**: AuditReply 90.41 | **0.10**: Report 0.08; Share 0.01 | **1.05**: AuditReply 1.02 |
| 70k/400 A lost | **107.66**: AuditReply 89.19 | **10.44**: Report 6.57; Round 1.17; Share 0.96; heartbeats, vault 0.86 | **97.15**: AuditReply 92.23 | **0.10**: Report 0.08; Share 0.01; heartbeats, vault 0.01 | **1.01**: AuditReply 0.95 |
| 70k/400 site away | **100.79**: AuditReply 90.20 | **4.19**: Report 2.49; Share 0.55; heartbeats, vault 0.43; Certificate 0.36 | **94.73**: AuditReply 91.30 | **0.04**: Report 0.03 | **1.07**: AuditReply 1.04 |
| 70k/40 warm | **26.92**: Report, passed on 21.59; Final 2.83 | **8.69**: Report 8.41 | **0.38**: Update 0.16; Survey 0.11; heartbeats, vault 0.05; Certificate 0.03 | **1.82**: Report 1.71 | **0.70**: Update 0.44; Final 0.25 |
| 70k/40 shortage | **36.30**: Report, passed on 28.78; Final 3.30; Round 3.04 | **11.21**: Report 10.92 | **0.35**: Update 0.22; heartbeats, vault 0.07; Certificate 0.03 | **2.07**: Report 2.05 | **0.98**: Update 0.70; Final 0.28 |
| 70k/40 cold | **85.17**: Report, passed on 57.72; Final 12.22 | **25.73**: Report 22.91; Lines 1.82 | **5.12**: Survey 4.27; Update 0.44 | **6.36**: Report 5.71; Lines 0.44 | **2.05**: Update 1.04; Final 0.66; Survey 0.33 |
| 70k/40 C lost | **71.36**: AuditReply 42.95; Report, passed on 21.73 | **12.37**: Report 11.93 | **44.36**: AuditReply 44.03 | **2.63**: Report 2.60 | **4.14**: AuditReply 4.09 |
| 70k/40 A lost | **72.97**: AuditReply 63.50; Report, passed on 5.00 | **10.44**: Report, passed on 5.04; Report 4.51 | **64.60**: AuditReply 64.22 | **0.88**: Report 0.87 | **6.41**: AuditReply 6.27 |
| 70k/40 site away | **63.57**: AuditReply 54.42; Report, passed on 6.31 | **5.35**: Report 5.04 | **54.60**: AuditReply 54.46 | **1.12**: Report 1.10 | **5.71**: AuditReply 5.58 |
| 10k/400, 150 rounds | **51.58**: Update 16.34; Round 16.24; Certificate 15.28 | **50.28**: Round 20.54; Share 20.32; Report 7.52 | **67.69**: Update 28.14; Round 26.57; Certificate 10.31 | **0.22**: Share 0.15; Report 0.06 | **0.31**: Update 0.20; Certificate 0.08; Final 0.02 |

## What to change

The costs are measured, on the critical path. **The gains are estimates,** unless a row says otherwise. They overlap, so do not add them.

| | change | where | costs now, s | gain, s |
| --- | --- | --- | --- | --- |
| 1 | Make audits smaller. | every interval with a site lost or away | 7.4 to 8.2 among 400; 4.4 to 5.4 among 40 | 1.2 to 7 |
| 2 | Send the skeleton before the first opening. | a new pool's first interval, 400 agents | 5.6; at 9,000 buses about 1 | 5.6, once |
| 3 | Make the leader's solves use all its cores. | 70,000 buses | lost 4.9 to 8.8; shortage 1.9 to 3.7; warm 1.1 to 1.3 | at most 4; 0.7 to 1.7; 0.5 to 0.9 |
| 4 | Solve without a site as soon as all of it is silent. | the interval of the loss | 5.4 to 7.3 from the cut to the first update without it, in three runs | 2 to 3 |
| 5 | Shrink the largest region's reports, or give it 100 Mbit/s. | 40 regions | cold 5.0; shortage 1.9; warm 1.5 | 3; 1.3; 1 |
| 6 | Get each round to one witness, and through its check, sooner. | 70,000 buses | lost 1.8 to 1.9; shortage 0.8 to 1.3; warm 0.4 to 0.6 | up to half |
| 7 | Share the copies evenly, and send each once. | `70k/400` | 0.56 to 1.14 | 0.25 to 0.8 |
| 8 | Play fewer rounds. | 9,000 buses | 0.3 for each round | 0.3 to 0.6 in the slowest |
| 9 | Certify without waiting for the farthest share. | 9,000 buses; 150 rounds | 0.05 for each round | 0.1; 4 |
| 10 | Hide lost packets. | 9,000 buses; 150 rounds | 0.15; 5.9 | 0.06, **measured** at 9,000 |

**1. Audits.** Among 400 agents they are 180 MB, over two lines that are full throughout. No agent's line has more than 0.9 s of them.
- Second copies are 15% of those bytes, and 8 to 24% among 40. Ending them gains about 1.2 s, and changes no promise.
- Of the rest, briefs are 41%, stand-ins 22%, and neighbours' figures 37%. Among 40 agents, briefs are 61 to 80%.
- Odds of one in a thousand, in place of one in a million, would take 7 draws and not 13. That gains about 3.5 s, but weakens a promise.
- Replicas on 1 Gbit/s would gain nearly 7 s among 400 agents. Among 40 they would gain little, since the busiest agent's own line needs 3.3 to 5.1 s.

**2. The skeleton** is the same 489 kB for each agent, and 196 MB in all. The leader waits for it before its first solve. Agents then keep it, so this is rare.

**3. Solves** keep 4 to 5 of the 8 cores busy, and fewer when time is withheld. The gain assumes all 8. A site lost in a shortage takes four or five solves, most of 1 to 3 s.

**4. A lost site.** The cut came at 4 s, and a lost leader was replaced at 5.0 to 5.1. But the solves without the site's regions began only at about 8 to 9 s.
A region counts as missing only once it is 1.05 s late with an answer, so the leader first plays a whole round with it.
Those solves could begin at 5 s, and the dispatch still wait for the patience.

**5. The largest region** sends 0.3 to 0.75 MB in each round, after packing. Its opening report alone is 0.56 MB in a warm interval.
Its own computing adds 0.9 to 1.2 s to the path, and 3.1 cold.

**6. The witness** gets a `Round` of up to 0.9 MB. That shares the leader's line with the other witness's copy and all the updates. Only then does the check begin.
Witnesses also run trial solves in ordinary warm intervals, beside those checks. In one such interval they used 8.8 and 11.1 s of processor time, and the leader 6.0.

**7. Copies.** They are 10.9 MB, which three lines could carry in 0.3 s. The leader sends 6.3 MB itself, since a copy over 37.5 kB counts as large.
It then repeats up to 4.6 MB of the witnesses' share. **We tried raising that threshold tenfold, and it gained nothing:** 0.75 s both ways, over four intervals each.
The leader only repeated more. So `coverForWitnesses` must change too.

**8 to 10. At 9,000 buses** no one thing is large. The medians for 2, 3, 4 and 5 rounds are 0.82, 1.15, 1.42 and 1.60 s. The four slowest intervals had four or five.
Row 9 is the witnesses' grace, which catches a lie in its round, so it has a price. We also played the same 39 intervals in three ways:

| | median | mean | slowest | distance on the path | withheld, % |
| --- | --- | --- | --- | --- | --- |
| as above | 1.11 | 1.15 | 1.60 | 0.42 | 19 |
| no packet lost | 1.07 | 1.09 | 1.50 | 0.41 | 27 |
| the leader on B | 1.37 | 1.51 | 2.70 | 0.37 | 50 |

Without loss, the queue at the leader's line took over much of the lost packets' time. The third run's leader had a far worse machine, so only its distance can be compared.

**Not worth work:** syncs, at under 0.1 s in every case, and the client, at under 0.2.

## Method

**Machines.** Each replica had its own virtual machine of 8 AMD EPYC cores. The 400 agents had 24 such machines, so about two shared a core. The 40 had nine, and three replicas of their own.
The mean agent lacked a core for at most 1% of the time. On the critical path of `70k/400` that cost 0.1 s warm, and 0.5 cold.
Each client had 4 cores, and no cap.
Traffic went through tunnels that use the machines' own cores, and processors may differ twofold. Clocks agreed to about 1 ms.

**Lines.** Round trips were 20 ms from A to B, 50 from B to C and 80 from A to C. Between sites 0.1% of packets were lost, as in [three-sites](three-sites.md). Packets had 1,500 bytes.
Each party was a process behind its own router, with 10 Mbit/s for an agent and 100 for a replica. Sites A and C each had 133 of the 400 regions, or 13 of the 40.

| case | workload | deadline; period, s |
| --- | --- | --- |
| 9k | `synth --market --regions 400 --intervals 61`, seeds 5501 and 6301. Interval 2 queued behind the cold one, and is left out. | 60; 4 |
| 70k/400 | `activsg70k-400`. Warm is its intervals 2 to 5, with one switching. Shortage is 6 to 8, of which 8 ends it. A run with a lost site plays 1, 2, 6 and 7. | 169; 35 to 55 |
| 70k/40 | The same, cut by `bench/regions -seed=7 -first=15200`. The largest region is on A, and is lost with it. | 169; 35 to 60 |
| 150 rounds | `goc10000-400-150rounds`, under the default method, without its two faults. | 60; 60 |

The prototype let a period be shorter than the deadline, so the time limits were the usual ones. Real intervals are five minutes apart, and their connections colder.

**Checks.** All 243 intervals were saved, and all passed `tieline verify`, built with the prototype. Only a lost site's regions were absent, and nobody was named.
The judge passed the 122 dispatches of the two main runs at 9,000 buses, and both of the 150 rounds. All 37 at 70,000 buses passed its KKT conditions.
The 82 of the two variations at 9,000 buses were not judged.

**Limits of the trace.** It takes the last relevant message before a step for that step's cause. A packet counts as lost if its message was 12 ms late and that link resent something meanwhile.
A job's processor time is that of its whole process. We did not measure what tracing costs. Each loss of a site was played once, at one moment.
