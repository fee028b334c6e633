# Paying for the agents' votes

## The problem

Settling by quorum was meant to leave a clean interval no slower than at `bfefb97`. Timed alternately on a quiet
machine, it was 3% slower at 40 ms and about 8% slower with no delay, and used 10% more processor time.

We traced every message of an interval. A round took no longer than before. The loss was fixed, about 50 ms an
interval, and nearly all of it was the disk. An agent now writes three more times an interval: its block of
round numbers, its signature on the final round, and its lock. The drill's 400 agents share one disk, which takes
22 ms for 400 writes. With those writes switched off, which is unsafe, the new build was level or faster.

## The options

The figures are sums over the six intervals of `goc10000-400`, from two or three runs each on a machine with other work.
They are good to about 0.2 s.

| option | result |
| --- | --- |
| Overwrite in place and call `fdatasync`, to spare the file system's journal. | No gain: 400 writes take 20 to 23 ms either way. |
| Give a process of ten agents fewer threads. | No gain: 4.41 to 4.81 s, against 4.40 to 4.50. |
| Reserve the next interval's round numbers in the write that stores the last outcome. | Up to 0.2 s, judging by a build without that write. But any restart between intervals would then make the next one begin at round 17. We did not want that for the sake of a shared disk. |
| **Hash and send a round on several cores.** | The final round leaves the leader in 8 ms, against 21. The sum did not move, since the agents on the same machine then wait for a core. Kept, because real agents do not share the leader's cores; that gain is unmeasured. |
| **Check Ed25519 signatures with `curve25519-voi`.** | 33 µs against 65. These checks were 11% of all processor time. Kept. A test compares it with the standard library on keys and nonces of small order, where libraries are known to differ. |

## The result

Three alternating runs of each commit, all judged, as sums in seconds:

| workload | `bfefb97` | `ffb6aff` |
| --- | --- | --- |
| `goc10000-400-wan` | 11.80, 11.68, 11.72 | 11.76, 11.72, 11.82 |
| `goc10000-400` | 5.35, 4.34, 5.58 | 4.58, 4.55, 4.82 |
| `goc2000-40` | 0.70, 0.65, 0.83 | 0.67, 0.67, 0.67 |

The two are level, and we claim no gain. The host was busy during the old build's first and third runs. In the
quietest pair the new build is still 5% slower with no delay, and it uses about 5% more processor time.

A second series, on a quieter host and a commit later, agrees:

| workload | `bfefb97` | `70cdd73` |
| --- | --- | --- |
| `goc10000-400-wan` | 11.77, 11.88, 11.60 | 11.55, 11.55, 11.49 |
| `goc10000-400` | 4.93, 4.27, 4.34 | 4.30, 4.40, 4.31 |
| `goc2000-40` | 0.66, 0.67, 0.66 | 0.67, 0.68, 0.65 |
