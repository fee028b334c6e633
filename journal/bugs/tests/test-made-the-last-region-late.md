# Tests on the wall clock made their own last region late

**How it showed.** On a busy machine, `TestPoolInWhichOnlyOneReplicaReachesAQuorumSavesEveryRegion` once found region 4 absent, and `TestFloodingReplicaDoesNotShutOutAgents` failed in the same run.
On a starved one, `TestOneOfferCannotMakeASolveOutlastTheDeadline` once timed a solve at 23 s.

**Found by.** Developers, in ordinary runs.

**Cause.** The tests were at fault. They gave the four agents their inputs one after another, and waited for each answer. The third agent's bid makes a quorum, which starts the patience for the fourth. But its answer waits until replicas have stored a note of the inputs,
and in an open interval a replica [pauses for nine times as long as its last such write took](../inputs/lost-before-any-bid.md). So one slow write kept region 4's inputs back for longer than the patience, and the pool rightly went on without it.
The bid itself does not wait for that answer, and real operators do not wait for each other.

Busy processors alone did not show it: 234 runs of the two tests and 5 of the whole package passed on two cores, beside up to 24 busy loops. A random delay in each sync did.

| delay of a sync | test | one after another | all at once |
| --- | --- | --- | --- |
| up to 0.6 s | only one replica reaches a quorum | 6 of 24 failed, with region 4 absent | 0 of 24 |
| up to 1.5 s | a replica floods | 8 of 16 failed, at region 4 | 0 of 16 |

With the first delay, none of 24 failed either when the inputs came 0.7 s apart, and nobody waited for an answer. The first failures left no logs, so we have only their symptoms to compare.

The third test read the wall clock, which also counts the time for which other programs ran.

**Fix.** The tests of `node` and `api` ask all the agents at once. The third test counts the processor time of all its threads, against the same limit. On an idle machine that is never less than the time on the wall.

**Test.** Those three. The delay was added to `fillableFile` for the measurement, and is not kept.

**Cost.** None.
