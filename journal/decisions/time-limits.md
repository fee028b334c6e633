# Time limits that add up

## The problem

There were 65 time limits, and they excused one another. A leader kept one witness running trial solves, which stopped that witness's
watch, and had every interval refused. An agent gave each replica a different opening, stretched an interval to 52 s, and so had an
honest slow region left out. (Those figures are from the earlier prototype.) Nobody could say why an interval fitted its deadline.

Now there are [fifteen, and a sum](../../docs/protocol.md#the-time-limits). All times below are simulated, at a deadline of 60 s and 40 ms round
trips. `go test ./internal/lab/sim -run NONE -bench . -benchtime 1x` gives the present ones.

| the longest interval | | aim |
| --- | --- | --- |
| any hostile agent, under bids | **21.5 s** | 20 s: missed |
| the same, with a hostile leader whose turn is first, or second | 26.0 s, 25.5 s | 35 s |
| the same agent, beside an honest region 1 s slow, which stays in | 30.4 s | |
| any hostile agent, under plain rounds | 44.3 s | |
| a lie; a killed leader; a silent one | 0.4, 0.5 and 1.4 s | 1.3, 1.3 and 2.2 s |
| a straggler of 500 ms; a silent region | 1.8 and 5.5 s | 2.3 and 6.3 s |
| the most rounds, with nobody late or restarted | 12 and the final one | the same |

The benchmark's regions are small. A large one can also claim the time for its lines and reports, until the pool hurries.

## The slack: why 20 s is so tight

An agent that never settles is asked fourteen things: its opening, twelve rounds and the seal. While it answers within the slack it cannot be told
from an honest slow region. So it gets thirteen slacks, the patience, and about 1.3 s of round trips. With a slack of exactly 1 s that is 19.3 s.

| slack | the agent that uses it all | |
| --- | --- | --- |
| 1.25 s, as before | about 22.5 s, by that sum | |
| 1.1 s | 20.6 s; 22.8 s with five replicas | a second change of leader, at 20 s, began the seal again |
| **1.05 s** | 19.6 s; 19.9 s | a slow region has 50 ms an answer to spare, and then its allowance |

A change of leader repeats up to two answers, with their slack. That is how two agents in the benchmark pass 20 s, and one that timed
both changes should reach about 24 s. Letting a new leader close on the last one's round would save that. We did not build it, because it touches the rule for nonces.

With so little to spare, it mattered that a straggler paid for one delay in every round that ran on without it. It may now trail by two slacks while it holds nobody up.

## A leader's share

| option | what happened |
| --- | --- |
| a share that stops while there is a good excuse (the earlier prototype) | Whoever can make up the excuse has no limit. |
| a hard share of the time that is left, down to 2 s | Rejected on paper: a late turn could not hold a slow region's last two answers, and so no leader would finish. |
| hard, 14 s at first among three replicas, and then 10 s | With five replicas, an interval whose every job takes 3 s was refused. |
| the same, plus the long solves of the turn before | 3 s passed, and 5 s did not with five replicas. |
| **hard, 10 s, plus twice those solves** | Jobs of 3, 5 and 6 s are saved in 24, 30 and 36 s. |

**That was a real loss,** [since made good](last-call.md#slow-jobs). With three replicas, jobs of 6 s used to take 24 s, and jobs of 12 s were saved in 48 s. From 7 s on the interval is now refused, since a solve, the draft and
their two checks must fit one turn. A pool that slow needs a longer deadline.

The earlier prototype had no stall timer, so a leader that only claimed to be at work lasted its whole share. The idle clock now runs at a fifth of its
speed on a claim that nobody can confirm, which is the same 7.5 s without a second timer. We also kept the rule that any answer counts as progress. Without it, slow answers cost an honest leader its turn.

## Restarts and declines

We first charged each a whole slack, and left 0.3 s of slack for the repeated answers. An honest agent whose clock leapt for a moment then declined three
times, and was left out after 0.56 s. Now a decline forfeits only the slack that it used, and a restart costs a tenth of the allowance. Neither leaves any slack for the answers that it repeats.

Two openings of one life are a double report. A life was the clock and 16 random bits, so whoever could set an agent's clock back might have framed it.
It is now 64 random bits, and a separate time puts lives in order. An agent can still show each replica another life. The sum allows for that, as it does for any restart.

## Large regions

The pool hurries ten seconds sooner than it did, and three cold starts on 1 Mbit/s no longer fitted. They had been wasting that time all along.

- Rounds went on while a result waited for its lines, and each new result pushed the lines back. The rounds now wait.
- Three honest witnesses asked for the lines at once, and each copy took three times as long. They now go to one witness at a time.
- Two greedy witnesses got a copy of every report. A copy now waits for the leader's, and is withdrawn once a certified round has used the report: 33 s became 15 s.

Withdrawing on every new report was wrong. It took back the only copy of a region that could not reach the leader. So was holding copies back before the first two cures: that took 39 s for 21.

## One back-off

Whatever is large, or can be asked for without end, is repeated on one doubling back-off from `Retry`. We also tried it for the replicas' small votes and
requests ([the patch](time-limits/back-off.patch)), on 300 seeds of `Mixed` at 60 s:

| | saved, of 747 | regions absent | runs that disclosed | seconds in all |
| --- | --- | --- | --- | --- |
| before this entry (`d31574b`) | 630 | 58 | 5 | 1,852 |
| **small messages every `Retry`** | 628 | 56 | 8 | 1,862 |
| small messages on the back-off | 629 | 57 | 9 | 1,942 |

It cost 4% more time, to save a few bytes. So those stay at a steady pace.

## The referee

We thought that it had missed the agent with many faces because it excused trouble late in an interval. With that excuse gone it still passed the attack at `2c36cc6`:
it counted any lasting delay as a fault, which excuses absence. Now a region whose only trouble is a delay of up to a second may never be absent, and the attack fails there with three replicas.

## The seeds that had failed

- 715, 823 and 2107 of `check/run` had a deadline of 20 s. They pass at 52 s and at 60 s.
- In 723 all replicas restarted as the refusal went out, and forgot why the interval was infeasible. A leader now stores that finding.
- In `MixedFaults` 806374 two agents' clocks leapt, and they told the replicas that an on-demand interval was 27 s old. They now give its age by their running time.
- In 724732 the faults ended before an interval that the scenario had made infeasible. The referee, which works out feasibility, now judges such a refusal.

## The details, in format 3

So the dispatch is sealed with a second to spare before a refusal would be due, and 5.5 s more remain to save it. A leader puts off the central solve by the time
that agents have spent of their allowances, two at most. That changes nothing here, since an allowance is spent only once.

A large region's stand-in is given as long as it needs at 1 Mbit/s, up to 11 s for the three audits, and a hostile agent can use all of that. So once a large region
is left out, the rounds are ended sooner by what its audits would take, which follows from the lines and ties that it enrolled. Without its largest region Westmark's rounds end at **13.987 s**,
and it takes a region of over 5,700 lines to end them before 11.5 s. A pool that is held to many rounds does not do this. Every region keeps its second chances
until the pool hurries. If a hostile agent uses those, or the large region fails late, the time is [not all made up](../bugs/consensus/long-audits-not-in-the-sum.md).

A central solve shows the replicas every region's data, so the rounds otherwise get 2 s more than one leader's share. The sum therefore holds only from
a deadline of **48 s** on, or 51 s with five replicas, with the usual patience. Below that the pool hurries at a third of its deadline. A pool of under ten agents may have no quorum without the slow region. An answer can then take three

A replica that takes longer over a solve logs `slow`. A pool in which every job is slow hurries sooner, and is [saved far beyond the sum](last-call.md#slow-jobs).

## What can stop or slow a pool, in format 3

- **Under hard limits, which have no penalty price, one region can make the interval infeasible:** by an impossible load or limit, by staying away, by its open ties as a newcomer, or by
  the stand-in that it leaves. The refusal names the region that is absent or has changed. Before the first dispatch it names those in most need, which may be innocent.
  If an absent region's return could help, the refusal comes only just before the deadline.
- **A pool that allows no absence** has chosen to need everyone: by `max_absent` 0, by a quorum of all (the default only for three agents or fewer), or, for its first dispatch, by `begin_together`.

These combinations of faults can stop it too. An interval that is neither saved nor refused is *unknown*.

| faults | what happens | until |
| --- | --- | --- |
| More agents are away than the quorum allows. | The replicas give notice that the intervals are refused. | they return |
| That, and a replica is away too, or is locked on a dispatch, as the leader is once it has the seal. | Intervals stay unknown. No replica can finish a restart or confirm what is newest. | one of them returns |
| A majority of the replicas are away. | Intervals stay unknown. | a majority is back |
| One replica of three is away, another loses its disk, and the third never got the last dispatch. | The pool waits, unless the next row helps. | the first returns |
| The agents are locked on a dispatch, and every replica that stored it loses its disk. | The replicas [rebuild it](../reviews/second-review.md#a-locked-dispatch-that-no-replica-holds) from the agents' pieces. That fails if an agent that sealed it is away, or withholds or has lost its piece, or if an absent region has no present neighbour or no stand-in left. Intervals then stay unknown. | a disk that holds it is restored, or the members [found a successor](../../docs/procedures.md#founding-a-successor) |
| Most replicas move to new addresses before the agents have the amendment, and the others are away. | Intervals stay unknown. | one returns, or the agents are given the new `pool.json` |
| The clocks of most replicas, or of a third of the agents, are behind. | Intervals are refused or stay unknown. | the clocks are right; if most replicas and a third of the agents all *started* behind, until they are then restarted |
| Every clock is ahead, most replicas *start* on theirs, and most agents do too or have seen no outcome since they started. | That [cannot be told from an outage](clock-leaps.md), and the intervals until then are refused. | that time has come |
| The deadline is too short for [the time limits to add up](../../docs/protocol.md#the-sum), or a replica logs `slow`, and one party is hostile or away while another is slow. | That interval may be refused, or the slow region left out. `tieline pool` warns of such a deadline. | the next interval |
| Several agents fall silent, restart or are late one after another, each taking its time. | That interval may be refused. The shorter the deadline, the fewer it takes. Each refusal costs colluders [a strike](../../docs/absence.md#strikes), so they soon run out unless a replica helps. That is [an open bug](../bugs/consensus/colluders-stop-the-pool.md). | the next interval, or an amendment that removes them |

**Strikes have limits.** Each replica keeps its own, in memory, for a day. So colluders start afresh after that, or once most replicas have restarted, and get more refusals by being late at only some replicas.
Nobody gets a strike if more than `max_absent` would. Nor do strikes stop a delay that is within the rules, such as a long audit.
An honest agent that fails late in a refused interval gets one too. For a day it may then be left out, though punctual, of intervals that others hold up until their cutoff, once three agents have held up any one.

One party can still **slow** every interval, and not be named, within [the sum of the time limits](../../docs/protocol.md#the-sum). A leader that stays just
within its share keeps the lead, and can take nearly 10 s. An agent that answers a second late and never converges takes a little over 20 s,
or 44 s under plain ADMM. A large region has
[more time](../../docs/absence.md#large-reports) for its lines and its reports until the pool hurries, and can claim that without need. So can any agent that says it lacks a large skeleton. A leader that does not pass its
reports on adds about a second to each round. The remedy for any of these is an amendment.

## What follows from each limit, in format 3

Links and the HTTP APIs have timeouts of their own, for which no interval waits.

| limit | | what it is | worked out from it |
| --- | --- | --- | --- |
| `GiveUp` | 54.5 s | when an unsaved interval is refused: that leaves 2.2 s for each replica that may be faulty, and three answers of slow agents | |
| `Hurry` | 19.45 s | when the rounds are ended: `GiveUp`, less a second and the other rows of the sum below | |
| `Turn` | 10 s | a leader's share: a sixth of the deadline | the last call |
| `Patience` | 5 s | how late one answer may be: a twelfth of the deadline, or the pool's own choice | the allowance; the price of a restart; how long a region must have been away to be taken back |
| `AllowedDelay` | 1.05 s | how late every answer may be: half of the patience at most | when witnesses help an agent; the longest transfer time |
| `Silence` | 1 s | how long a replica may go unheard | the wait for a region that was already gone; the error allowed between replicas' clocks |
| `Idle` | 1.5 s | how long a leader may keep the pool waiting | the benefit of the doubt, 7.5 s |
| `Objection` | 2 s | how long a leader may leave a wrong unmended | the longest grace; the wait before a notice; with one patience, the longest audit |
| `LongGrace` | 0.3 s | how long a round waits for an agent that keeps up | the budget for such waits; what counts as a large report |
| `ShortGrace` | 0.01 s | the same, once that budget is spent | |
| `Tick` | 0.025 s | how often a replica takes attendance, and meets a peer's requests | |
| `Heartbeat` | 0.1 s | how often a replica tells the others where it stands; 0.2 s while it rests between intervals | |
| `IdleHeartbeat` | 1 s | the same for an agent, between intervals, and always among 400 agents or more | |
| `InFlight` | 0.15 s | how long a message may be on its way | |
| `Retry` | 0.25 s | the wait before something is sent, or asked for, again | an agent's heartbeat within an interval; what counts as a long solve, or a pause |
