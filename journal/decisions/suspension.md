# A suspended pool

## The problem

A virtual machine that is paused stops its monotonic clock, and wakes with the right time of day. To [`pool.Clock`](clock-leaps.md) that was a leap, which it never believed.
So after a pause of all its machines for 130 s, a pool with a period of 65 s went on two intervals behind for ever. Its agents sealed each dispatch 70 s past the deadline, and it was saved.
`tieline_dispatch_age_seconds` said 1.5 while the API said 156 s, so no alert about the dispatch fired.

We found it because the machine of a fault run was itself suspended. All six pools that ran through that broke in this way, and none recovered.

No party can tell a suspension from a leap of its clock, and if all share the cause then neither can the pool. The two need opposite answers:

| the truth | if the step is believed | if it is not |
| --- | --- | --- |
| a suspension of S | right | dispatches are S late |
| a false leap of S | the intervals of the next S are refused for good | right |

## What we built

1. **While in doubt, do nothing that either truth would make wrong.** The earlier time still opens and refuses. But an agent leaves an interval that is past its deadline by the system's clock, so it seals nothing late. Ages are stated by the system's clock.
2. **Believe a step once it has lasted a tenth of its own length** (`pool.Probation`).

The second rule bounds both harms by the size of their cause. A suspension costs a tenth more than its length. A false source of time that the whole pool shares uses up at most ten times as much of the future as it has been wrong for.
A leap of a day must last 2.4 hours, with a critical alert after one minute, and one of twenty years is never believed in practice.

Each party decides alone, and no message changed. One that believes a false leap is then like one that started on that clock, which the pool already survives: the agents' clocks keep it from refusing the future.

## The options

Only the last was built. The others lost on the cases shown.

| rule | why not |
| --- | --- |
| Count sleep with `CLOCK_BOOTTIME`. | It counts a suspension that the guest's kernel makes, but not a pause by the host, which is the case that we met. It would shorten the wait of a laptop, and can still be added. |
| Only the first rule. | The pool then stops until someone restarts it. |
| Believe a step that a quorum has shown for one period. | One shared source that is a day ahead for five minutes costs a day, and one that is years ahead ends the pool. It needs a new field in two messages. It also leaves a pool stuck in which only half the agents slept. |
| Believe a step once it has lasted its whole length. | That never more than doubles either harm. But a pause of 130 s then costs two more intervals, and one of a night costs the next day. |
| **A tenth of its length.** | Ten is a judgement. A pause of up to about five minutes then costs no interval that opens after it, and an error of an hour gives operators six minutes. |

## What each rule gains

`TestSuspendedMachinesSealNothingLateAndRecoverByThemselves` suspends all parties, the replicas, the agents or half the agents for 130 s, at three moments of an interval. The referee now holds each seal to the system's clock.

| | result |
| --- | --- |
| both rules | All 12 save a whole dispatch no later than the first interval that opens after the waking. |
| without the first | When all sleep in mid-interval, agents seal 130 s after the opening. |
| without the second (a probation of 1,000 times the step) | The simulation had not recovered when we stopped it. |

## What it costs

- An agent whose system clock is ahead by more than the deadline is left out while that lasts. It used to ignore the leap and stay in. We thought of letting the replicas' clocks acquit it, but their word may have been in flight across the suspension, so that needs a challenge and an answer.
- If over a third of the agents have such a leap, no dispatch is saved while it lasts.
- A false leap that most of the pool shares for a tenth of its length does refuse future intervals. Nothing can avoid that and also recover from a suspension.

## Wrong guesses

We first dated a leap from the first reading at which the system's clock was ahead at all. But a nanosecond of jitter counted, so a process that was then stopped for six minutes would at once believe a leap of an hour. A leap now earns only twice its own probation.

The report of this fault said that `tieline status` called a dispatch of three minutes "0s ago", and we took that for the same bug. It was another: the rig ran that command on a clock that was behind the pool's, and a negative age was shown as 0.
`status` now takes the later of its own clock and a majority of the replicas', and says `OVERDUE` when the next interval is past its deadline.

## The details, in format 3

A party that started on a clock that was behind takes its correction for a leap too. So a replica follows one as far as a quorum of the agents' clocks have come, if those have been ahead of its own since it started. An agent follows one as far as a majority of the replicas' have, unless an outcome has borne out its own since it started.

A refusal is final, so a wrong clock must not refuse the future. A running party follows a leap of its system's clock only once that has lasted a tenth of its own length,
or if it started behind and the other parties' clocks bear the leap out. The machine may have been suspended, so meanwhile an agent seals nothing that is late by the system's clock.
A replica that has just started cannot notice a leap, so none signs a refusal for time while over a third of the agents' clocks say that more than 5 s are left.
