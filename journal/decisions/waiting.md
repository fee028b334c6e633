# Where a faulty interval's time went, and three ways to wait less

Times are seconds on a quiet 32-core machine, for `goc10000-400-faults` (400 agents, 40 ms), unless
marked. The comparison with the baseline, run alternately, is in [baseline.md](baseline.md).

## 1. The hop back to the leader

**Problem.** The design's round is two round trips, but a witness countersigns only after it has the
agents' shares, so its countersignature adds a trip between replicas: 10 ms a round.

**Options.** (a) As designed. (b) Both witnesses send the certificate: of three replicas, the leader's
header and one countersignature are a majority, and a witness has every share. That is a ninth message
an agent each round, which takes a short interval over our limit of ten. (c) One witness sends it, and
the leader steps in after 10 ms if only the other answers, or for the rest of the interval once an
agent says that it went without. We built (c).

**Result.** A warm `goc10000-400-wan` interval of 12 rounds went from 1.75 to 1.70 s, and one of 16 from
2.30 to 2.25. (Those were two separate runs, not alternated.) We had expected to save 120 and 160 ms.
Part of the rest is that the leader used to add up the shares while the countersignature travelled,
and the witness now does that on the critical path; we did not find the remainder. With five replicas
nothing changes.

## 2. Four steps that need everyone

**Problem.** With 1% of messages 500 ms late, an interval took 5.9 s (on a busy machine) against 2.3.
We guessed that stale reports were costing rounds. They were not: 19 against 16. But the opening, the
last update, the approval and the seal each need all 400 agents, and some message of 400 is always late.

**Options.** Leaving late agents out of those steps would weaken a promise. But each agent sends every
answer three times, and rarely are all three late. So once the answers stop coming in, the leader asks
the witnesses for their copies (`coordinator/relay.go`). A relayed report is signed; a relayed approval
or seal share is checked by itself, and a bad one is dropped.

**Result.** 3.6 s, in 16 rounds. An agent whose link to the leader alone is slow or broken now costs
almost nothing. It does not help with a straggler, whose copies are all late.

## 3. Waiting, and then working

**Problem.** A region that is cut off is called absent after 5 s, and only then did the rounds begin:
7.5 s in all (on a busy machine).

**Options.** Less patience: we kept 5 s, since a machine that is gone for two seconds must still restart
and reconnect. Starting the rounds at once with the stand-in of any region that is late: a held region
can make the interval infeasible, prices then run away, and we did not want a region that is back in two
seconds to meet that. So the rounds start after 2.75 s, and only the final round waits for the full 5 s.

**Result.** 5.4 s.

## Smaller things

- Giving each of 40 agent processes 2 threads in place of 11, and collecting garbage less often, took a
  round with no delay from 51 to about 47 ms (two runs of nine settings; the first was noisy).
- Sharing the hash to the curve among a process's agents would save some 3% of all CPU, by estimate. We
  built it and took it out: it meant signing through blst's general multiplication, and blst's own signing
  takes more care over side channels.
- **Not done: one round trip a round.** An agent could send its answer along with its share, before the
  certificate, and halve the time. It would be answering prices that nobody has attested, which lets a
  liar probe its offers, and we promise that it never does.
- **Not done: sealing without waiting for a straggler's approval.** It would save 0.5 s, and lose the
  interval whenever that straggler has in fact died.
- A leader whose own link is slow made every round slow (14.5 s for 12 rounds at 500 ms, found by the
  outside check). Witnesses now time their round trips to each other, and depose it after a second.

## A back-off must not grow during an outage

With contingencies, an opening report cannot be read until its region's lines have come. The replica asked for those after 0.25, 0.75, 1.75, 3.75 and 7.75 s.
An agent that crashed just after its report, and was back in 3.6 s, had missed the fourth request, and was left out before the fifth. One seed in 96,000 showed it.
We first thought to ask again whenever a report has a new incarnation. That misses a link that breaks without a restart. So a request is now put off,
and its back-off starts afresh, for as long as the agent's heartbeats are missing. A liar gains only that it is asked twice a second.
