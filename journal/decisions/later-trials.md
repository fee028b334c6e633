# A trial only when it can change something

## The problem

At `e9d505af` a witness started a trial as soon as the leader said that it was solving, which it does after 0.25 s. At 70,000 buses that is nearly every round.
A trial has no caches. In a drill of ACTIVSg70k in 400 regions, each witness used twice the leader's processor time. On separate machines the witnesses
used 8.8 and 11.1 s in one warm interval, and the leader 6.0. The trials ran beside the checks, for which the pool waits.

## What a trial is for

| use | when it is needed |
| --- | --- |
| It stops the idle clock. | When that clock is about to run out, after 7.5 s of a leader's word. |
| It stops the share's clock. | After the last call. Before that the clock runs on, trial or none. |
| It shows that a failed solve points at a region. | When the leader leaves out a region that the witness hears. That starts a trial by itself. |
| It is the check of a central solve. | At once. |

So before the last call an ordinary round's trial changed nothing that a later one does not. Either way the leader has the idle time and the trial's, added up.

## The options

| option | result |
| --- | --- |
| Give the leader a tenth of the longest solve first, which is 1.5 s at 70,000 buses. | On 32 quiet cores the replicas' processor time fell from 28 to 39 s to 14 or 15 in a calm interval, and from 103 s to 37 in the shortage. The intervals took 1.85 to 2.1 s for 2.3 to 2.6, and 5.4 for 6.6. But it is one more timer, and a shortage's longer solves are still tried. |
| **Start the trial half a second before a clock would need it.** | Chosen. It also replaces the wait that pools of over 500 agents had. |
| No trials of ordinary rounds. | Not built. A pool whose every job takes 5 s would lose its leaders at the end of each share. |

The chosen option has not been timed by itself, or on a quiet machine. On eight overloaded cores, a traced drill of ACTIVSg70k in 400 regions started 2 trials in four intervals.
In its two calm ones the leader used 5.7 and 4.0 s of processor time, and each witness 4.4 and 3.1.

## The sum of the time limits

- **A liar gains nothing.** It could always choose when a trial begins, by when it says that it is at work. Its bound is still its share, four jobs and one audit.
- **A failed ordinary solve** is now tried after the leader's, and no longer beside it. That costs one solve, before the pool hurries. The sum begins at that fixed moment, so it does not change.
- **Central solves** are tried at once, as before. The sum counts each with its check as one solve, and a test holds the witness to that.

The tests are in [`trial_test.go`](../../internal/protocol/replica/trial_test.go), and those of whole pools in [`slow_test.go`](../../internal/lab/sim/slow_test.go) and [`sum_test.go`](../../internal/lab/sim/sum_test.go).
