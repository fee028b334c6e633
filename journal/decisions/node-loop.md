# One loop for each state machine, and a window for each link

**The problem.** A replica's state machine must be owned by one goroutine, yet 400 agents send it 800
messages a round, and any of them may flood it.

**What runs where.** Decoding and signature checks run on each link's goroutine, and the loop only
finds them remembered. In a profile of a witness at 400 agents (8 s of back-to-back intervals), the
links took 6.4 s of CPU, 4.6 s of it in `protocol.Precheck`, and the loop 0.95 s. On the loop, those
checks would have made it about six times as busy.

**Back-pressure.** These options were weighed; only the last was built.

- One bounded queue. A flooder fills it, and every honest message waits behind all of it.
- Strict priority for replicas over agents. One lying replica could then keep every report from
  being read, and make all regions look absent. The loop takes one of each in turn instead, jobs and
  replicas first. There are at most eight other replicas, so theirs hardly ever wait.
- A window of 32 credits for each link, where a frame costs more the larger it is. A flooder holds
  32 places at most, then TCP holds it back, and nothing is dropped. With the window taken out,
  `TestAFloodHoldsOneWindowOfTheQueue` sees an honest message wait behind all 1,000 frames.

The window bounds messages, not their cost. At first, forged outcomes, notices and amendments were
checked on the loop, so a full window of those would have held it up. They are now prechecked too.

**Inputs** that the API accepts lie in `inputs/accepted/`, not in `data/`. The pool can refill a data
folder, but nobody else has a region's offers. An agent cannot tell that those are old, so the
operator can name the interval that a change builds on (`?after=`), and `wait_for_inputs` makes the
region sit out rather than bid earlier data. With files and a pool on demand, a region in which
nothing changed had no row that reached the interval, and never opened it; `pool init` now adds one.

**Measured** on loopback, on 32 cores that were shared with other work (load average 10 to 100):

| what | figure |
| --- | --- |
| a process with one agent, pool of 400, intervals 3 and 100 | 25 MB, 28 MB |
| a replica in that run | 100 to 169 MB, no trend |
| a process with one agent, pool of 8, intervals 81 and 1,500 | 27 MB, 28 MB |
| a replica in that run | 28 to 31 MB, then 31 to 37 MB |
| from starting an agent's process until it has caught up, pool of 400, three times | 64, 57, 49 ms |
| the same for a replica, once | 206 ms |
| idle: a process with one agent; a replica with 400 | 0.25% and 7% of a core |
| 400 agents in 400 processes, 10,000 buses, cold and warm | 1.7 s, 0.8 s |

At 4,000 agents and 80,000 buses, with a load average near 300, one interval was saved in 23 s and
the next had not been after 42 s, when the run was stopped. In a second run a replica's loop took 9% of its CPU, and the
optimisation the most. Leaders were deposed for stalling, probably in the middle of a starved solve.
That run says nothing about a quiet machine.

**Wrong guesses.** The first full-disk tests passed even when the loop was changed to send before it
wrote: the replica's first failing write is its Raft log, long before any receipt, and the agent's test
looked too early. The tests now make the full disk decide the majority, and both fail on that change.
