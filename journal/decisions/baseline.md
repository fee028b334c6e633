# The baseline, and what we gained on it

The baseline is commit `bf4a116`: the first version that
worked end to end. Its fault-free public drills passed the judge and `tieline verify`, and the demo and
`go test ./...` passed on 32 cores. On 2 cores one script test failed by chance: a pattern matched a random
key that ended in "c1" (fixed in `67ff763`). It already handled faults, but had holes that
[review](../reviews/review.md) found later.

## Against `44f81e5`, alternately

On the quiet machine of [performance.md](../../docs/performance.md): baseline, then new, three times over, with
`tieline drill WORKLOAD --out DIR`. All 30 runs passed the judge, and none was left out. Each figure is the
sum of a run's intervals, in seconds.

| workload | intervals | baseline | new | new over baseline, medians | slowest interval: baseline, new |
| --- | --- | --- | --- | --- | --- |
| `goc2000-40` | 5 | 0.84, 0.76, 0.71 | 0.74, 0.74, 0.66 | 0.97 | 0.23, 0.24 |
| `goc10000-400` | 6 | 6.72, 4.88, 4.37 | 4.74, 4.31, 3.94 | 0.88 | 1.73, 1.08 |
| `goc10000-400-wan` | 6 | 13.67, 12.83, 12.55 | 12.02, 11.82, 11.39 | 0.92 | 3.14, 2.52 |
| `goc10000-400-congested` | 6 | 14.59, 14.04, 13.56 | 13.54, 13.20, 12.93 | 0.94 | 3.77, 3.10 |
| `goc10000-400-faults` | 10 | 35.14, 34.52, 34.87 | 29.34, 30.11, 28.57 | 0.84 | 7.55, 5.40 |

The gain is small. The first pair of runs was the slowest, when the host's other tenants took some of the
machine's time. With no delay the two versions' ranges overlap, so we claim nothing there.

Most of the gain is in cold intervals (2.90 to 2.42 s on `goc10000-400-wan`, medians), in late messages (5.61
to 3.47 s) and in a region that is cut off (7.45 to 5.37 s): see [waiting.md](waiting.md).

Some intervals got worse. On the congested grid the third now takes 18 rounds in place of 14 (2.27 to 2.50 s),
and the fifth 15 in place of 11 (1.85 to 2.11 s). The last of `goc10000-400-faults` takes 18 in place of 15
(2.25 to 2.39 s). Its eighth took 3.90 s once, against 2.13 and 2.25 s, and 2.72 s at worst for the baseline. We
did not find out why.

## The baseline on the other public workloads

One run each on the shared Xeon machine, at a load of 10 to 20. All passed the judge.

| workload | seconds for each interval |
| --- | --- |
| `ieee118-4` | 0.06, 0.06, 0.06 |
| `goc2000-40-congested` | 0.19, 0.11, 0.10, 0.12, 0.11 |
| `goc2000-40-attacks` | 0.13, 0.11, 0.43, 0.39, 0.12, 0.41, 0.10, 0.94, 0.12, 3.36, 5.17, 1.09, 1.48, 1.07, 3.09, 0.12, 2.61, 5.35, 2.37, 0.03 (rightly refused), 0.07 |
| `goc10000-40` | 0.33, 0.20, 0.18, 0.27, 0.21, 0.26 |
| `goc10000-400-150rounds` | 19.62, 22.05 |
