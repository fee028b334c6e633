# Checking the promises from outside

## The problem

The simulator's referee was written beside the state machines and shares their types, and it runs
neither sockets nor disks. A mistake in what the authors take "right" to mean would be in both. So
[`check/`](../../check) was written from the design and the documents by someone who had not read the Go
code, in another language. [docs/promises.md](../../docs/promises.md) has the last runs.

## Choices

- **Verify BLS too.** Trusting a certificate's `signer_count` would have left promise 2 to the
  product's word. The pairing is 170 lines of plain Python; one check takes 0.5 s, so all of a
  record's signatures go into one batch with random weights. The example verifier was not reused, so
  that protocol.md had a second reader.
- **Work out from the record where progress was due,** not from the generator's intent. An interval
  can take 0.07 s, so a fault of 3 s runs into an unforeseeable number of later ones. A refusal needs
  one of five excuses, each in `assumptions.py`, and a claim of infeasibility is put to the judge.
- **No search for linearizability.** The history only grows and is checked to be one, so it is a
  counter: no read may show less than any read that ended before it began.
- **Times are pointed out, not failed.** The machine's load was 57 to 460 on 32 cores throughout.
- **Forge records.** Each of the 18 checks of a drill must object to at least one of 31 forgeries.
  One forgery was missed at first: a dispatch that had been read only once could have other lists
  than its file. The three checks that only separate machines use have no forgery, though
  `recovers` has failed in earnest.

## What it found

No run had a wrong, lost or changed dispatch, a stale read, an act on an uncertified update, a second
seal or a proof against an honest party. It found these:

| where | what | outcome |
| --- | --- | --- |
| seed 223, public grid | **Two refusals of one interval were both settled,** with different reasons and so different digests, and nobody lied. All replicas restarted as the first was proposed, a new leader proposed another, and every replica signed both. | fixed |
| machines | **A leader that heard no agents was never replaced** if the deadline was shorter than the witnesses' timeouts, which began afresh with each interval. Three intervals were refused while three of five replicas were sound. | fixed |
| machines | **An agent's clock was 30 s ahead for 12 s, and its region stayed absent** for 27 s after it was put right: the agent had opened a later interval and waited for it. | fixed |
| machines, repeated | **All agents' clocks were 30 s ahead for 12 s, and one interval was refused** 30 s after they were put right: the last that they had opened early. | fixed |
| seed 17 | A leader that was 500 ms slow was kept: 14.5 s for 12 rounds. | fixed |
| seed 4 | A leader that censored at the final signing cost 8.4 s. | fixed, but it still does when the victims are needed for the quorum (seeds 1016, 1026) |
| seeds 56, 57 | An interval that is infeasible while a region is absent is refused after 56 s, not at once. | documented |
| seed 228, public grid | The leader logged honest witnesses as `rejected` for passing on an agent's bad share. | fixed |
| seeds 3, 9, 18 | The drill counted held-back replicas as up, and so reported times past the deadline. | fixed |
| seed 55 | With two of three replicas barred in one interval, the drill ended without a report. | fixed |
| seeds 1030, 2044, 3022 | The drill's double signer told all witnesses the same, so with the leader dead or cut off there was no proof. | fixed |
| documents | SECURITY.md said that five replicas "leave slack", though after several restarts each waits for all. protocol.md did not say what a share and a countersignature sign. | corrected |

## Where the checker was wrong

These failed at first, and were corrected in the checker. They are listed because each makes it more
lenient, and should be read with suspicion.

- It wanted proof of lies that could not be told: the liar was dead, cut off or already barred, or the
  interval was refused before that round. Now such a proof is waived, and only if no forged frame arrived.
- It wanted a lie, replay or tampering to start in exactly its round when another fault had held up
  the frame to be spoiled. It did not know that a fault lifted at a deadline starts again, nor that a
  double report at the final signing is of the round before.
- It wanted a refusal to be read by the deadline when half of the agents were barred and a replica was down.
- It counted a round that a paused leader sent after the interval had ended, and audited the ledger
  of a replica whose disk had been emptied as the run ended.

## On separate machines

Two pools, of 3 and 5 replicas, ran side by side: 800 buses, 20 regions, one process for each party,
a 3 s period and deadline, founded with `pool enrol`, `assemble` and `confirm`. Five 2-core virtual
machines held the replicas and four the agents, over three sites with round trips of 20, 30 and 40 ms.
A tenth read every replica and agent. The first calm intervals after the cold one took 0.42 to
0.64 s; the machines' speeds vary, by up to a factor of two. Power loss dropped unsynced writes.

| run | replicas | faults | saved | refused | reads | lost, changed or stale |
| --- | --- | --- | --- | --- | --- | --- |
| one fault at a time | 3 | 22 | 217 | 20 | 110,237 | 0 |
| | 5 | 23 | 212 | 24 | 166,432 | 0 |
| a storm of overlapping faults, then disks and clocks | 3 | 79 | 209 | 21 | 108,873 | 0 |
| | 5 | 107 | 207 | 22 | 159,337 | 0 |

Every dispatch verified and passed the judge. At the end every replica served all of history and
passed `tieline audit`. In the first run, the first interval that opened after each fault had ended
was saved with nobody absent.

| fault | cost |
| --- | --- |
| a minority of replicas cut off, paused, or given an old or empty disk | nothing |
| a replica's machine destroyed, and replaced 38 s later by an empty one with its keys | nothing |
| the same for a machine with three agents | those regions absent meanwhile; one interval refused, for want of time |
| power loss of all replicas, or of every machine, for 4 to 7 s | one or two intervals refused |
| a site with 7 of the 20 agents cut off, or all three sites apart | every interval refused while it lasted |
| 5% of the replicas' packets lost for 20 s | three intervals refused: 3 s leaves little room for TCP's timeouts |
| a full or slow disk, flipped bits in a state file, a replica's clock 60 s out | nothing |

Those runs came before the fixes above. They broke `recovers` in 6 of 158 calm intervals, all through
the wrong clock.

### Repeated after the fixes

Commit `6d2e2ca` was run once, with the same layout, the first run's grid and an unchanged checker. Both
pools took 12 minutes of single faults with quiet between, and then 2 minutes of overlapping ones. The
order of the faults was new, and there was no slow disk.

| replicas | faults | saved | refused | reads | lost, changed or stale | calm intervals that failed |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 61 | 281 | 31 | 152,022 | 0 | 1 |
| 5 | 73 | 278 | 34 | 224,221 | 0 | 1 |

Every dispatch verified and passed the judge, and every replica served all of history and passed
`tieline audit`. Of 182 calm intervals, 180 were saved with nobody absent.

| fault | cost, in each pool |
| --- | --- |
| the agents' packets to the leader lost for 12 s, twice (once to a witness of the five as well) | one interval refused each time; a new leader saved the rest while the loss went on |
| 3 agents' clocks 30 s ahead for 12 s | those regions absent meanwhile, and back in the first interval after |
| the same for 7 agents, which is over a third | refused meanwhile, and saved from the first interval after |
| the same for all 20, which had not been tried | refused meanwhile, ten intervals saved, and then **one refused with no fault active** |
| a machine with three agents replaced by an empty one | as before: absent meanwhile, and one interval refused |

The interval that failed, 209, was the one that the agents had open when their clocks were put right.
When its turn came they all opened it again, the rounds stalled, and the witnesses deposed the leader too
late to save it. The replicas had kept the agents' early opening reports, which the agents had since
forgotten. We reproduced that in the simulator (`TestOpeningsFromClocksThatWereAheadAreForgotten`). A replica
now drops an agent's early report as soon as that agent reports for an earlier interval.

### And after that fix

Commit `65c61f2` was run once, for 5 minutes, with the same grid, round trips and checker; the sites' machines
may have been grouped differently. Each pool took 9 faults: all 20 clocks 30 s ahead (twice), the leader killed,
the leader paused, power loss of all replicas, a site cut off, an old disk and two empty ones.

| replicas | faults | saved | refused | reads | lost, changed or stale | calm intervals that failed |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 9 | 100 | 13 | 54,589 | 0 | 0 of 43 |
| 5 | 9 | 99 | 14 | 80,090 | 0 | 0 of 43 |

Every interval that had been opened early was saved with nobody absent. Interval 1 of each pool was due before the
processes started; the other refusals came of the faults. The storm, replaced machines, packet loss and damaged
disks were not repeated. After the partition, two of the five replicas replaced their Raft logs by the new
leader's, and logged that as an error; one did so 35 ms after it began to follow. That is the repair for a log
that has stopped following. It cost no interval, but it may start sooner than it needs to.

## After settling moved to two rounds of votes

An audit had shown that the checker excused too much, so it was reworked by someone who had not written
the new protocol.

- **Faults count only while they overlap.** A refusal used to pass if a majority of replicas had any fault
  in the interval, even one after another. Now the majority must be lacking for over half of the deadline.
  The excuses for an agent that fails in sealing, for a replica that is held back, and for a reason that merely
  mentions megawatts are gone, and so is every excuse for an honest region that a replica's fault leaves out.
- **Votes are checked by ballot, and not by time.** The proxy reads a cut link late, so the order of two
  frames on different links means little. But a voter confirms no ballot before one that it has signed,
  so the rule of the lock can be checked from the ballots alone.

The first 72 seeds (576 intervals, 869 faults, at a load of 80 to 140 on 32 cores) broke no promise of
safety. Seven failed:

| seeds | what happened | whose fault |
| --- | --- | --- |
| 1 | With a 20 s deadline, a churning agent was found out at 13.4 s, a second agent then spoilt its seal, and the interval was refused. | the pool's |
| 2 | A quorum of agents was so slow that the workload's `min_rounds` could not fit in the deadline. | the generator's; a quorum now stays quick in such workloads |
| 1 | Frames that a cut had held back were taken for those of their sender's next life. | the record's; it now says when each link was made |
| 3 | An audit of a replica that had been away for the whole run; a fault's round, after a usurper had withheld it; a refusal that was late because a replica and a quorum were both away when it fell due. | the checker's |

The times that it points out led to another fault. One agent whose messages are 150 to 250 ms late was waited
for twice in every round, since it always came just inside the grace. An interval of 150 rounds, which took 27 s without
it, was refused. The generator had drawn only 100 ms and 500 ms, and now draws 200 ms too. After the fix,
the interval with a 200 ms straggler was saved in 17 s.

Another 119 seeds, on later commits, broke no promise of safety either. They found these:

- With five replicas in a star, only the hub can pass a probe, and a restarted agent waited for a majority to do so. So it was
  absent, or the interval refused. After the fix, the smallest such case is saved whole in 0.9 s.
- The drill's double signer changed a report and kept its result. Once replicas rebuilt results from reports, they
  dropped that twin as malformed and kept nothing to prove the lie with. The twin is now well formed.
- The drill aimed a lie one round late after a deposed leader's round had turned up.
- The checker asked for proof of a lie that had not yet reached anyone.

One of them also had a region absent that had been paused until the opening and was also 1 s slow. No replica
can tell that from a region that is still gone, for which the design does not wait. The checker allows just that case.

### A second reader's changes

Someone who wrote neither the pool nor the checker read each of those corrections. All had a real cause, but four
excused more than that cause, and were narrowed. The records that had first failed still pass, where they were kept.

- A region that was gone before the opening may be absent only if nothing of it reached a replica before the final round.
- A lie that arrives after its leader was replaced must be proven within a second, and excuses no other lie.
- A refusal that was late for want of voters must follow within 10 s of their return. Any gap had excused any delay.
- A quorum may be slow again wherever the rounds fit in a third of the deadline, and 5% of the messages may again be
  500 ms late in a long interval. With 150 rounds and 10 regions that took 28 s, against 15 s with no fault.

The refusal with a churning agent and a 20 s deadline (seed 39) was played again at `f3ded3b`, and still happened.
[The first fix](../decisions/turns.md#what-we-got-wrong) did more harm, and [the second](../decisions/time-budget.md) holds.

### The last runs before bids

At `ffb6aff`, three of seeds 401-448 failed. In 419, hurried leaders were each replaced before an audit could end. In 428, a right refusal
did not name its absent regions. In 447, the judge knew nothing of undispatched regions. A fix that hurried sooner then left a slow region out
(seed 451), and gave way to the [time budget](../decisions/time-budget.md).

## After bids and the market

Someone who had written none of it repeated the check, on virtual machines of 8 cores, with one pool on each at a time.
The checker had two gaps: **it had never played plain ADMM** since bids became the default, and it never capped a line.
Half of the seeds now draw plain ADMM, and `--thin` caps the lines.

| commit | what was played | failed |
| --- | --- | --- |
| `3ab7254` | 77 runs of `check/run` | 5 |
| `3ab7254` | the simulator, stopped early | 123, of which 107 named an honest leader |
| `66a176d` | 100,160 seeds of the simulator | 21 |
| `295e294` | 76,000 more; 24 runs on public grids with capped lines | 3; 0 |
| `c532cb0` | 100,160 more; 98 runs of `check/run` | 3; 6 |
| `d41907e` | 100,160 more; 57 runs, of which 40 were new seeds | 3; 8, of which 3 were new |

Seeds 602, 715, 723, 738, 817, 823 and 2107 still failed at `d41907e`. These had been mended by then, and their seeds passed:

| seeds | what happened | whose fault |
| --- | --- | --- |
| 107 of `MixedFaults` | **An honest leader was named.** No update fitted an undispatched region beside an absurd load. The authors had just found this too. | the pool's |
| `MixedFaults` 513267 | **The pool halted.** A replica's search for a stand-in that only a liar had used up the timer of its search for the locked dispatch. | the pool's |
| `MixedFaults` 518282, 520757 | **The pool halted,** since every replica that held a locked dispatch had lost its disk. The agents now give it back. | the pool's |
| `MixedFaults` 605540 | **The pool halted** in the same way after a power loss, since the agents kept their parts only in memory. | the pool's |
| `MixedFaults` 710284 | After all replicas had been deaf for 9.5 s, a region that failed just after the opening was waited for 0.5 s, and not 5. | the pool's |
| 703 | With half of the agents dead, a restarted replica could not date the interval, and did not sign its overdue refusal. | the pool's |
| `RiggedBids` 501714, 508645 | A lie widened its own tolerance by putting one price at $100,000, and moved 1.5 MW between equal offers. One was certified. | the pool's |
| 419, 659, 661 | A process could not listen, because the drill drew ports from the kernel's range for outgoing connections. | the drill's |
| 609, 644 | Beside a load of 1e8 MW, a price was up to 5 cents from the judge's. The judge stops within a share of the total cost. Solved again without the bulk of the shortage, it agrees with the pool to $0.0006, and still catches a forged $0.015. Seed 827 shows that too much of the shortage is still kept. | the judge's |
| 12 of three campaigns | The simulator drew loads that no unit could follow, and demanded a dispatch. | the simulator's |
| `MixedFaults` 501201, 525841; `RiggedBids` 504480 | See the first three rows below. | the simulator's |

### Tests that their authors changed

| change | as strict as before? |
| --- | --- |
| The referee counts an interval's time from the last change of market. | Nearly. It also excuses a stall before that change, in an interval that was already feasible. |
| The referee takes a region's cost and revenue as stopping at 9e10. | No. It is still exact, but above that it demands a figure that is false, as the format does. |
| A leader no longer rigs a clearing where its own machine would only have made a request. | No check is weaker, but that attack is no longer played. |
| The attack with too many bids sends 8,192, and not 1,000. | Yes, for the higher limit that curves need. No test sits just over that limit. |
| Two tests of the agent no longer open a later interval early. | Together with the rest, yes. One now passes with the check of a header's interval removed, but another test then fails. |
| A malformed guard is refused with another error. | Stricter: a second case reaches the check of who owns the line. |
| With bids, the drill's lasting attacker need forge only one report. | No, but the pool's outcome is asserted as before, and plain rounds keep the old bound. |

## After the time limits, the prices and N-1

The checker was brought up to date from the documents by someone who had written none of these. Promise 10 got four checks. A region's
settlement is held to the judge's power flow of the whole grid, so it rests on nothing that the pool says of its ties. From seed 5001 on, the workloads
draw contingencies, ratings that change, interfaces and regional blackouts. The judge does not know that a held exchange can give way. We did not waive
such intervals: the amounts are checked here, and the judge is given the rest with those loads lessened.

Seeds 5001 to 5168 were played, 24 of them on thin lines, on a machine at a load of 40 to 130 on 32 cores. In none did the pool break a promise of safety or about money. Nine failed:

| seeds | what happened | whose fault | the mend |
| --- | --- | --- | --- |
| 5044 | **A feasible interval was refused.** With contingencies a report is large, and a round waits for a large report. One region was 1 s slow and the pool was held to 150 rounds, of which 52 fitted. | the pool's | A pool that is behind with its `min_rounds` does not wait. The interval now takes 34 s. |
| 5081 | **Two refusals came 1.2 and 1.4 s after the deadline.** A whole quorum was 1 s slow, so its confirmations came after the turn had ended. Replicas had given their receipts already, but joined the two only by signing again, which the turn forbade. | the pool's | Joining them takes no signature. The refusals now come at 58 and 59 s. |
| 5015 | Spoilers were named for two openings. They had signed both: a healed link delivered an old report, and the drill's impostor started over. | the drill's | It ignores old reports. |
| 5019, 5026, 5031, 5032, 5036 | With contingencies the impostor lacked the skeleton, and was left out before it had told its lie. | the drill's | It keeps one. |
| 5161 | Restarted agents seemed to vote before they had caught up. The frames were their last process's, on a link that a paused replica took only later. | the record's | A link dates from its caller's handshake. |

Each passed once, after its mend. So did 602, 715, 723, 738, 817 and 823, and 2107 on thin lines with public grids of 2,000 and 10,000 buses. Seed 723 passed at its old deadline
of 20 s too. In the simulator, `RiggedBids` 503402 and 808033 and `MixedFaults` 806374 and 724732 pass.

Two things are left. By the arithmetic of 5081, a refusal can still be late if a whole quorum is 1 s slow and the turn changes just as the refusal falls due: the new
leader needs three slow answers, and has 2 s for the first two. No run has shown that. And on a line of 1 Mbit/s the simulator's large region does not get through 150 cold rounds with five replicas, with or without the wait.

## By the clock, with a liar throughout, and a soak

The checks on rounds need frames, and the liars need the drill's proxy, so we gave the drill a period rather than give the recorder of separate machines a liar.
A soak by the clock would need 200 pools for an hour, since a deadline under 51 s promises less. So the soak runs back to back, with a record that has no frames.
[promises.md](../../docs/promises.md) has the figures. The soak found what several hundred seeds of eight intervals had not: a region that is left out once more after a full disk.

- A first soak slowed down as it went, since the drill fetched every proof again after each interval. We stopped it after 5,079 intervals, all saved, and mended the drill.
- For separate machines we tried to make a liar from the honest program, by running one party twice with each half of the pool. The second agent sat idle, and the
  doubled replica lost its turn at once. No lie was told, so we dropped it.
- The check of headroom could not read seed 8113, where a held exchange gave way at a bus that also had a shortage. The same record passes since that was mended.
- We guessed that 39 pools would fit on 16 cores, from their average cost. They all start cold at once, and the load reached 700.

## What it does not show

- The liars are the drill's, who follow WORKLOADS.md. Cleverer ones are in the simulator only.
- Frames are recorded by the drill's proxy, and `acted` and `rejoined` are a party's own word.
  A report's signature, and the arithmetic in a proof of miscomputation, are not checked here.
- The record does not open a `Relay`, a bid or a report that a replica passes on. It sees each share and report as it leaves its agent.
- No pool had more than 40 agents, and none on separate machines had a liar.
