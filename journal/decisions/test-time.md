# Keeping the tests quick, and steady

## The problem

`go test ./...` must take a few minutes on two cores, and took seven or eight. Its packages cost 870 s of
processor time, of which the simulator had 490, the drills 130 and the optimiser 90. `.ci/run` took 1,118 s on
32 cores, one step after another, although several of its steps mostly wait.

## Options

All figures are from a machine that was busy with other work.

| option | result |
| --- | --- |
| Make the simulator faster | Its profile is flat. BLS takes 30% and Ed25519 11%, and those checks are what it tests. |
| Collect garbage less often | Four of its tests took 29 s of processor time, not 31. But its largest then needed 17 GB under the race detector, so only the usual tests do this. |
| Leave the curve libraries out of the race detector | The same four took 161 s, not 189. That was too little to pay for a blind spot. |
| **Run the costliest cases only when asked** | The simulator takes 166 s, not 490. Everything takes 380 s, and 3 min 47 s on two cores. |

The long tests are those that `internal/lab/longtest` marks: the second run of a scenario with five replicas, the
later seeds of a sweep, three attacks on a grid of 9,000 buses, and five drills. `.ci/run` runs them all, with and without the
race detector, with the seeds and limits that they had before.

The simulator's usual tests later grew to 400 s of processor time, and took 423 s of Go's limit of 600 s on two slow cores. So 80 more of them became long, which halved that.
Most of those are about refused intervals and regions that are left out. The scripts, the random campaigns and the cheaper tests of safety still always run.

`.ci/run` now has stages. Steps that need only cores run side by side. Those with deadlines on the wall clock come afterwards.

## Tests on starved cores

We ran each package that has real sockets under the race detector, on one to four cores that it shared with three or four busy loops.

- A crowd could starve an honest client. That was a fault of the product: see [strangers.md](strangers.md).
- A test of the console clicked on an element that the page had just replaced, in one run of 17. It now finds the element again.
- A test of the drill's count of rounds left out those that are sent again, which the report rightly includes (2 runs of 4 on
  a very busy machine). It now counts them from the record too, and was exact in 25 runs, 13 of which had more than the usual 16 rounds.
- With under half a core, a drill cannot keep a deadline of 4 s, and refuses the interval. At a load of 400 to 500, one missed a deadline of 60 s.
- With about a fifth of a core, the handshakes of 400 members share it evenly, and so nearly all run into their 10 s
  together (3 runs of 3). On two cores with three busy loops they never did (0 of 8). Taking handshakes in order would
  lose less, and we have not built that.

The last two are why the step `clock` has the machine almost to itself.
