# A simulator that is no kinder than the world

## The problem

A few hours of reading found 31 attacks that 100,000 seeds had missed. Several were invisible because of the simulator itself. A job took no
time, so one offer could make a solve last 79 s unnoticed. Nobody started again after a run, so a proof that kept every replica from starting passed.
And the referee read the ledger's bytes, so a record that no client could read passed too.

## What a job costs

| measure of a job | why not |
| --- | --- |
| its time on the machine's clock | A seed would no longer replay, and a busy machine would fail tests. |
| the bytes that it is given | One offer of a few bytes was the worst case. |
| **the work that it counts itself** | It is only an estimate, good to a factor of two. |

The solver already needed [such a meter](bounded-solving.md) to give up in time. So a job now returns its work, and the simulator holds back its
result for that long. We first added 2 ms to every job for signatures. A test that needs 78 rounds in one turn then got 76, which showed the
mistake: an ordinary solve or check verifies no signature. Only the checks of a dispatch and of history are charged for those.

An agent's own step still takes no time, and nor does a replica's loop. Scripts ignore the costs, so that a change to an estimate does not rewrite every transcript.

## After every run

Each honest party is started from a copy of its disk. The real client then reads every interval and every proof from each honest replica, through the
real API. Every honest frame must also be within [its bounds](one-way-in.md), or a bound that is too tight would show only as a slow pool.

## The sweep

`go test ./internal/lab/sim -run Hunt -sweep` gives each of about 1,900 fields its extreme values, signs the result, and follows the lie up. It is about
3,900 runs, and CI plays them. Before requests had kinds and headers were checked for their turn, 17 runs failed in six ways. Afterwards six
did, all with a message beyond its bounds. Such a message is turned away unread and counted against its sender, as one that does not decode is. A proof must keep to
the bounds too, so it convicts nobody. We had the referee treat the two alike.

## What seeds are good for

During these changes, about 150,000 seeds on four commits gave twelve failures, of which seven came from two of our own new rules ([a clock's correction](clock-leaps.md), and
timeouts that doubled without a limit once a refusal was overdue). In the same hours, four readings found over fifty attacks:
[on rounds](../reviews/attack-rounds.md), [on what is stored](../reviews/attack-stored.md), [for money](../reviews/attack-money.md) and [for time](../reviews/attack-time.md). Seeds find our slips, and reading finds a liar's openings.
