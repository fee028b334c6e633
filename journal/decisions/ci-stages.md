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
