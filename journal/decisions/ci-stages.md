# Why CI runs in stages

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
| | of `lab/solve` | 51 s | 24 s |
| | of `document` | 26 s | 14 s |
| `t.Parallel()` in the costly tests of the first two, with that headroom | short tests of `coordinator`, by the wall on 8 busy cores | 292 s | 84 s |
| | long tests of `lab/solve`, likewise on 6 | 212 s | 44 s |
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
