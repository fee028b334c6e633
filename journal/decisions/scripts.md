# Scripts that show every message

## The problem

Seeds find bugs and explain nothing. A seed's trace is a line for each frame on each link, with digests and
times that change whenever an encoding does. etcd-io/raft has scripts that read as its documentation, and we
wanted the same: [internal/lab/sim/testdata](../../internal/lab/sim/testdata/README.md).

## Choices

**The real simulator, in step.** A script directs the same world as a seed, under the same referee. Only the
random delays are zero, so that parties in the same position act at the same instant and share one line. A
separate harness that delivered messages by hand, as Raft's does, would have needed the timers to be scripted too.
We did not try it.

**Commands wait for a line of the transcript**, as in `run until Lock`. So a fault strikes at a place that the
reader can see, and no second vocabulary of moments is needed.

**Nothing shown depends on a digest or a size.** Each script is played with two sets of keys, and must show the
same with both. The number of rounds does depend on the solver, so most scripts skip the ordinary rounds.

**A repeat is a frame that the link has carried before.** The first try compared the words instead. That hid
round 1 of interval 2, because interval 1 had had a round 1 too.

## What they showed

- With no quorum of agents up, the replicas deposed five honest leaders for stalling, the last just as it put
  the refusal forward.
- The leader sends witnesses the final certificate, and in the same step the lock that contains it.

Neither was unsafe, and no seed had complained of either.
