# Why CI runs in stages

Today's design is in the last section, [one queue and one quiet stage](#one-queue-and-one-quiet-stage). The sections before it are how we got there.

CI took 31 minutes, of which the last ten mostly wait for pools that run against the wall clock. So we tried running every step at once, with the busy ones at a low priority.
Both runs shared their machine with other work, so they overstate the trouble.

| try | what failed |
| --- | --- |
| The busy steps under `SCHED_IDLE` | They starved whenever a timed step compiled. The sweep saw 81 steps of 5 to 12 s that had used under 15 ms of processor time. Two simulated pools met a client's timeout of 30 s. The drill of 150 rounds was refused. |
| Those at `nice 19`, with the pools of 400 agents alone | A pool with a deadline of 4 s had its first interval refused. |

Once the steps that need quiet had been taken out, the gain was about three minutes, by estimate. That is not worth a test that fails now and then, so the stages stay.
To shorten CI, the simulator's campaigns must get cheaper: the simulator, the sweep, the race detector and the mutants each took over 25 minutes of the first run.

## A changed test

After each run the simulator has the real client read every ledger through the real API, in memory. The API saw the client's deadline of 30 s, which is on the wall clock. So on a starved machine eight runs failed with a 503, and those that we replayed passed.
The API no longer sees that deadline there. Every demand on the answers is the same, and a request that hangs still hangs the test.

## Making the work cheaper

Each figure is processor time, from one run on a machine that other work kept at a load of 40 to 60. So a gain under a fifth is within the noise. The whole of CI was not timed.

| change | measured on | before | after |
| --- | --- | --- | --- |
| 64 MB of `headroom` for the collector. These tests keep a few MB, and collected after every 4. | short tests of `coordinator` | 360 s | 196 s |
| | of `offline/solve` | 51 s | 24 s |
| | of `document` | 26 s | 14 s |
| `t.Parallel()` in the costly tests of the first two, with that headroom | short tests of `coordinator`, by the wall on 8 busy cores | 292 s | 84 s |
| | long tests of `offline/solve`, likewise on 6 | 212 s | 44 s |
| `.ci/recall`, with more room for garbage (the two were not timed apart) | a fiftieth of the sweep, and its survey | 71 s | 33 s |
| | 12 seeds of the ten campaigns | 69 s | 46 s |
| The replica's long histories are not played twice | its long tests, stopped before the end of the second pass | over 750 s | about half, by estimate |
| A test of `node` no longer searches for a constant, by encoding 8 MB 25 times | that test, by the wall. Under the race detector it took 200 s. | 30 s | 7 s |
| Harmless mutants are not tried, since they pass either way | a twelfth of the mutants, after the survey of 350 s | 50 s | 18 s |

The collector had been about a quarter of the campaigns' profile, so most of their gain is its own. The sweep's runs nearly all share one seed, so there the tables count for more.

Two changes to the schedule were not timed. In the second stage a process now gets 8 cores, since a test that can use only one had a tenth of it among some 300 threads.
And with 32 cores, the step `clock` tests on two halves of the machine. Its longer half is about 400 s, by estimate: `lab/live` takes 200 s, and runs with the race detector and without.
That is about what the drills take, so they were left alone.

| option not taken | why |
| --- | --- |
| A table of signatures in the product, behind a hook | It would also serve `go test ./...`, but nothing should be able to stand in front of the real check. |
| A list of the test that kills each mutant | Quickest first already finds it: the tests that passed on the way took 9 s of the 18. |
| Other options for the model checker | All 111 cases take 375 s. It only lost its `nice`, because one case takes 131 s on one core. |

**Wrong guesses.** That the mutants and the model checker were costly: together they took under 1,400 s. That signatures were most of the campaigns: they were about a quarter, and the profile is now flat.

**Still too slow.** On two cores of that machine `go test ./...` took 8 min 54 s with everything compiled, and 903 s of processor time, of which the simulator and `coordinator` have half.
Compiling and linking from nothing took 3 min 12 s.

## A second pass

A whole run then took 1,571 s: 128 s for the README's tests, 1,051 s for the busy steps, and 391 s for the timed ones. From samples, the largest consumers of processor time were the
campaigns (5,000 to 7,000 s), the simulator's long tests (3,900 s), `coordinator` under the race detector (3,900 s) and the sweep (3,000 s).
Each figure below is processor time, from one run on a busy machine. The whole of CI was not timed.

| change | measured on | before | after |
| --- | --- | --- | --- |
| `parallel.Share` counts its spinning in looks, and the race detector makes each far dearer. There it now makes a hundredth as many. | `coordinator` with bids, under the race detector | 1,929 s | 1,185 s |
| The campaigns share one set of slots. Each of the ten had its own, so 32 cores played 320 runs at once. | 40 seeds, with 32 threads on 6 cores | 283 s | 217 s |
| A replica compares statuses by their encoding. Reflection walked each hash and signature byte by byte. The two ways agreed in every long test of the simulator under ADMM. | 12 seeds | 66 s | 63 s |
| Tests with `headroom` keep no memory profile | its share of the profile of `coordinator`'s long tests | 3.5% | not timed |
| The last three together. All 240 runs sent the same frames at the same times. | 24 seeds, with 6 threads | 123 s | 108 s |

These changes to the schedule were not timed:

- The README's tests used about a quarter of 32 cores. They now get 8 of their own, and most busy steps start at once on the other 24. No core is shared, which is what failed above. That is worth about 80 s, by estimate.
- The replica's tests take over 400 s on few cores, and began late, in alphabetical order. They now begin first.
- The campaigns are four processes, and the step's other two commands no longer wait for them.
- The code is compiled once before several commands ask for it at the same moment.

For `go test ./...`, `coordinator` now plays only bids (about half of its 184 s), and eight more of the simulator's tests are long (55 s of 327). CI runs them as before.

| option not taken | why |
| --- | --- |
| Huge pages for the simulator's heap | 105 s, not 108. |
| Three times as much garbage again | 62 s, not 59. |
| No checks of pointers in the solver, under the race detector | `offline/solve` took 371 s, not 391. |
| More of the timed steps at once | The drills take 391 s and `clock` 350 s, so both would have to give up spare cores. |

**Wrong guess.** That the race detector's cost was all in the solver's arithmetic. Over a third was waiting.

## Measured

We had predicted 20 minutes. `68d00bf6` took 21.5, of which the drills had 402 s. `go test ./...` took 13.3 minutes on two cores of a busy machine, from an empty cache. Both limits are missed.

## The step `clock` runs alone

Beside the other timed steps, the load on 32 cores was about 100. One run failed there because a drill's starved proxy had a leader deposed. In two more, with other work on the machine, two tests of `lab/drill` missed deadlines of 4 s.
So `clock` now has the machine to itself. No test's limits changed, and the whole run takes some minutes longer.

So does `drills`. With `promises` and `upgrade` in the same stage, an interval of `goc10000-400-150rounds` under ADMM was once refused, after 55 s.

## One queue and one quiet stage

**The problem.** At e9d505af CI took 44 to 58 minutes. Its work was about 35,000 s of processor time, which is 18 minutes of 32 cores. The rest was waiting:
each step had a few large processes, and `sweep`, `clock`, `promises` and `drills` each had the machine to itself in turn. A failure was printed only at the end.

**The design** is in [`scripts/queue`](../../scripts/queue). Each test program is compiled once, asked for its tests, and run in jobs of ten. A job fails unless each of its tests reports a result.
Cheap checks come first, then what cannot be cut, the tests, the race detector, and last the sweep and the seeds. Those last jobs are all short, so they fill the end even on a machine with no record of times.
The record only orders the jobs within a rank. Jobs with deadlines follow, side by side on cores of their own: see [withheld-processors](withheld-processors.md).

The README's command has tests with deadlines, so it runs in the quiet stage. The queue first runs `go test` on each package that has none, so the command finds those in Go's cache.

| option not taken | why |
| --- | --- |
| Keep each job's pass under a hash. | A merge changes the simulator, which has most of the work. And a test of an open bug starts another process. A rerun names its steps or packages instead. |
| Pack the jobs by each test's recorded time. | Which tests share a process would then differ between machines, and so might the result. |
| One thread for each job. | Five seeds of the campaigns took 18.6 s, against 21.4 s with two. But some code runs only on several processors. |
| One job for each test. | Fixtures and remembered signatures would be made again for each. Not measured. |
| Go's timeout, made longer. | It runs on while the process is stopped. The queue counts only the seconds in which it ran itself, less the withheld share. |

**Go's cache** passed `docs` with `verify.py` broken, and `lab/drill` with a `main` that panics. Those tests now open the folders that their children read, through `childtest`, and both faults then fail a second run.
`-count=1` would have mended CI, and left every developer's `go test` wrong. A test in `internal` looks for packages that start an interpreter or the compiler without it.

**The ceilings** of the large drills come from one run of e9d505af on 11 busy cores. The two of 150 rounds were given a longer deadline for it.

| drill | processor s | MB |
| --- | --- | --- |
| `goc10000-400` | 65 | 86 |
| `-congested` | 78 | 98 |
| `-wan` | 63 | 83 |
| `-faults`, and under ADMM | 181, 275 | 235, 371 |
| `-150rounds`, and under ADMM | 387, 346 | 490, 495 |

A second run, a few commits later, gave 58 s and 98 MB for `-congested`, and 177 s and 257 MB for `-faults`. So time varies by a third, and bytes under faults by a tenth.

**Measured in parts,** on three cores that other jobs shared. The whole was not timed before this was written.

| part | processor s | on the wall |
| --- | --- | --- |
| `readme`, with the code compiled but not its tests | 1,055 | the quiet job took 236 s |
| The 26 small drills, one at a time, and their judges | 961 | the longest took 83 s |
| `lab/live`, and with the race detector | 275, 358 | 250 s, 324 s |
| `lab/drill`, likewise | 262, 497 | 253 s, 648 s, so it is now cut into jobs of ten tests |
| `judge`, `model`, `release` | 492, 485, 831 | |
| The long tests of `client` and 11 packages of `node`, stopped for 5 s in every 10 | 213 | all 84 jobs passed |

The first run of `readme` found a test that failed by chance, as it did at e9d505af: the size of retired rosters included the runtime's own threads.
