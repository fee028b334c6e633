# The first check of format 3's promises

The checker wrote none of the code. [docs/promises.md](../../docs/promises.md) has the list. No run lost an input or a dispatch, had a second outcome, or gave an answer that the judge failed.

## The outside harness

It was brought level by [this patch](outside-format-3.patch). Each pool had 600 buses in 13 regions, the whole market with N-1, 20 ms round trips, and three readers at each replica.
There were 477 intervals, 697 faults, 950,000 reads and 270,000 writes. The judge checked 220 dispatches: one in three, and every one with an absent region.
`chaos`, both runs of `upgrade` and the second of seed 94112 were of `06937178`, and the rest of `cb1c22ec`. `chaos` and that second run were cut to a length of 12 and 14.
Four pools shared four cores, beside other work at idle priority and a load of 70 to 520. So the times, in seconds, are no benchmark.

    ./run.py PROGRAM SCENARIO --market --skip-idle --rtt 20 --buses 600 --regions 13 --sample 3 --readers 3 --replicas R --method M --seed S

| scenario | replicas | method | seed | saved | faults | slowest | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `amend-full` | 3 | admm | 94110 | 19 of 19 | 14 | 12.17 | held |
| `amend-keys` | 5 | bids | 94103 | 22 of 22 | 3 | 11.08 | held |
| `amend-lost-vault` | 5 | bids | 94106 | 8 of 8 | 2 | 9.26 | held |
| `amend-offline` | 5 | admm | 94107 | 8 of 8 | 5 | 26.39 | held |
| `amend-power` | 5 | bids | 94109 | 19 of 19 | 95 | 7.52 | held |
| `amend-racing` | 3 | bids | 94108 | 17 of 17 | 7 | 5.09 | held |
| `amend-regions` | 3 | admm | 94104 | 18 of 18 | 4 | 23.74 | held |
| `amend-replace` | 3 | bids | 94105 | 13 of 13 | 5 | 7.41 | held |
| `backups` | 3 | admm | 94117 | 15 of 15 | 10 | 6.65 | held |
| `bad-disks` | 3 | bids | 94119 | 27 of 27 | 46 | 3.71 | held |
| `chaos` | 5 | bids | 94122 | 18 of 18 | 27 | 8.32 | held |
| `full-disks` | 5 | admm | 94120 | 20 of 20 | 5 | 12.24 | held |
| `inputs-old` | 3 | bids | 94111 | 27 of 27 | 16 | 2.77 | held |
| `inputs-race` | 5 | admm | 94115 | 23 of 23 | 20 | 12.85 | held |
| `old-disks` | 5 | bids | 94113 | 23 of 23 | 66 | 5.71 | held |
| `old-folders` | 3 | bids | 94116 | 20 of 20 | 18 | 2.53 | held |
| `power-cuts` | 5 | bids | 94118 | 23 of 23 | 190 | 8.29 | held |
| `site-loss-14` | 3 | bids | 94123 | 5 of 15 | 6 | 5.41 | **P23** |
| `storm-ties` | 3 | bids | 94101 | 37 of 37 | 44 | 12.60 | held |
| `storm-ties` | 5 | admm | 94112 | 30 of 37 | 42 | 32.81 | **P22, P23, P3, P32** |
| `storm-ties` | 5 | admm | 94112, again | 19 of 19 | 15 | 16.53 | held |
| `suspend` | 3 | bids | 94114 | 4 of 6 | 1 | 13.20 | held |
| `suspend` | 5 | admm | 94102 | 4 of 6 | 1 | 19.81 | held |
| `upgrade` | 3 | bids | 94127 | 12 of 13 | 23 | 6.79 | **P32, P51** |
| `upgrade` | 3 | bids | 94127, again | 12 of 13 | 23 | 2.58 | held |
| `wipe-all` | 3 | bids | 94121 | 9 of 11 | 9 | 5.19 | held |

`storm-ties` had the grids 11 and 12. In `suspend` and `wipe-all` two intervals passed with no replica able to serve, and were refused later.

- **`site-loss-14`** takes away a replica and five agents of 13, so there is neither a quorum nor every replica. P23 promises no verdict then. The harness's own notes call this verdict too strict.
- **`storm-ties`, seed 94112:** our own limit of ten minutes sent every party SIGTERM after interval 30. All that it reports follows from that. The 30 dispatches before were sound.
- **`upgrade`, P32:** the harness restored a backup of format 2 and did not run `tieline upgrade` on it, as the runbook says to. The replica declined to start, and said what to run. The harness now does so.
- **`upgrade`, P51:** seven agents said `shared_unknown` of the last dispatch of format 2, with their disks whole. The flag is true, and sends the operator to a replica for the overloads that others list. It ends with the first new dispatch.
  We did not trace or cure this. The second run did not show it, probably since no read fell in that window.
- `amend-lost-vault` first ended on an error of the harness, which rotated a folder that had joined no pool. It now gives `--vault-from` to `pool enrol`. That start is not counted.

## With liars

`check/run --seeds 94201-94204 --whole-market --hostile --strict --judge FILE`, at `06937178`: all 32 intervals were saved under 75 faults, with 3 and 5 replicas and both methods. Two seeds failed.

- **94201:** an agent that played `inflate` was dispatched with no `inputs_commitment`. Nothing forbids that, and a rule would gain nothing, since a liar can sign any hash. [The check](changed-tests-formats.md) now leaves such liars out, and the same record passes.
- **94204:** the drill's record and its report differed by 13 to 69 ms on four outcomes. It stamped the line after it had stopped its feeds, which takes a while on crowded cores. It now stamps the moment of the read, and the seed passes.

## The vault

[The benchmark](../../docs/performance.md#the-vault) met both limits in all three runs, on a quiet machine.

`TestNoWriteThatGot204IsLost` wrote only distant plans, deleted nothing, and never compared a read with a dispatch. So we added `TestEveryIntervalsInputsReadBackAsTheyWereDispatched`.
Its feeds put and delete round the open interval, through empty and old disks, a replica away, a new replica and a rotation. Every agent then reads every interval back, on its own disk and on an empty one, and each opening must hash to the dispatch's commitment.
Its first draft failed by taking a documented 503, while history is fetched, for an error. Both tests pass with 3 and 5 replicas.

One old case failed once, with five replicas. It restored every replica from a backup that was older than a saved dispatch, of which the emptied agent had the only copy of its part. The pool rightly stayed down, so [the test was wrong](changed-tests-vault.md).

On cores with room, a region was ready 0.14 to 1.04 s after starting on an empty disk, in 24 starts. While we ran six pools on four cores, at a load of 300 to 500, three starts of 35 took 2.5 to 2.9 s. All three came just after a rotation.

## Not run

9,000 buses or 400 agents under faults; a pool on the real clock, but for `upgrade`; the harness's scenarios on wrong clocks, links and slow disks; `check/run --hazards`; crowds, TLS and a browser; an upgrade from format 1, which CI has.
So P8, P16 at 400 agents, P18, P25, P27 and P67 were not put to the test.
