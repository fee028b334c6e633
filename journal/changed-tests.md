# A second reading of the tests that changed

## The problem

After `2c36cc6` the time limits, the ledger's replication, the prices and the kinds of limit were all rebuilt at once, and many tests
changed with them. Whoever changes a mechanism is the worst judge of whether its test still bites. So someone who had written none of it read the
differences in the referee, `check/`, the simulator's and the drill's fault tests, and the tests of the replicas' and agents' timing. Of the optimiser's
tests only the lines that went, and the figures that changed, were read. The attacks that had been written against `2c36cc6` were compared, function by function, with their originals.

## Looser, and now restored

| test | what had been lost | now |
| --- | --- | --- |
| the referee | It took a held exchange that gave way at its word, so a dispatch could cut an absent region's import for no reason. | Every other unit in that island must be at its bound. |
| `coordinator`: `objects`, `AHeaderThatTheWitnessesAreNotShown...` | They waited 5 s for an objection, not 3. | 3 s again. One then failed: the end of turn 0, which has no leader, doubled the first leader's timeouts. **The system was mended.** |
| `coordinator`: `ALeaderCannotGoOnIgnoringARegionsReports` | It waited 19 s, not 4.8. | 6 s. It cannot be 4.8, since timeouts now double with each turn, up to the patience. |
| `sim`: `LeaderCannotUseUpTheRoundNumbers` | Its deadline was doubled, so that the attack got its rounds. | It is played at both deadlines. |
| `sim`: `RegionThatDoesNotOpenCosts...` | A whole clean interval might follow the patience, and not 400 ms. | 400 ms again under bids. For plain ADMM see below. |
| `admm`: `BidsThatCannotBeCleared...` | It was deleted with the fallback on plain rounds, and its attack with it. | The same 40 markets must end at the optimum, some by a central solve. |
| `sim`: the eight attacks on money, and `...ThoughEveryLimitGivesWay` | Nothing, but they ran with three replicas only. | Three and five. |

## Looser, because the design withdrew the demand

| test | the demand that went | why |
| --- | --- | --- |
| `sim`: `HonestLeadersLongSolveIsNotAStall`, `LeaderKeepsItsTurnWhileWitnessesMakeLongChecks`; `turn`'s tests | A leader keeps its turn through 20 or 30 s of solving. | No excuse lets a turn outlast its share. The old loads are still played, and must be saved. |
| `check/run`, `sim`: `RoundsThatLeadNowhere...` | A deadline of 20 s holds a slow region beside other faults. | [It cannot](time-limits.md). They use 52 s. That moved every fourth seed, and not only the three that needed it. |
| `sim`: `RegionThatDoesNotOpenCosts...` under plain ADMM; five tests of `attendance` | The rounds start before a silent region's patience is up; the slack shrinks. | The chess clock replaced both. A silent region now costs plain ADMM its rounds on top of the patience. |
| `sim`: `AgentThatBidsOutOfTurnIsLeftOut` under bids, `AgentCannotKeepThePoolBidding` | A staller draws out no region's data. | One clock goes from bids to a central solve, and offers are not promised to be secret from the replicas. |
| the referee's `biddingIsOver` | A request for data is a lie until 30 s. It is now until 25 s. | The pool hurries at 26 s. |
| the referee's `Feasible` | An interval that is infeasible by up to 100 W is owed a dispatch. | Limits give way by 20 W at most. Of 6,000 random grids the old rule owed 3,770 a dispatch, and the new one owes 3,769. |

## As strict as before, or stricter

- **The attacks.** Every one exists under its own name, with its assertion. Where notes, proofs or Raft's own bytes can no longer travel, the attack sends
  them as padding beside a legal frame. The agent with many faces was retimed to stay within the new allowance, without which it would be left out before it struck, and must now be named.
  `ReplicaCannotDoleOutHistory` starts its watch at the first history sent, which would miss a stall before that, but `HistoryReachesAnEmptyDisk...` times from the restart.
  That one has five replicas only, since a liar and an empty disk are two faults. The four attacks on all of Westmark have three only, for their cost.
- **The referee** no longer excuses the absence of a slow region, or trouble late in an interval, and holds every interval of a pool with penalty prices feasible.
  It now judges a refusal after the faults have ended, which the simulator used to fail even if the interval was infeasible.
- `WitnessCannotFillTheOthersMemory` allows 64 kB of growth where it allowed 100. `RefusalNamesTheRegion...` demands the reason in both of its cases.
- The tests of Raft's elections and log went with that use of Raft. The usurper, the pumped turns and the forged fields are still played.
- `check/` accepts two openings of one life as a double report, and sums that are doubles. Both follow the new formats. It no longer solves anything in the judge's place.

## The tests that changed after that reading

Another reader, who had written none of them, read the later changes and the first reader's own.

| test | verdict |
| --- | --- |
| `sim`: `AnAuditorOnAThinLine...` | **Looser, and restored.** Counting copies for each dispatch is right for plain ADMM, where a second leader makes a second one. But it also loosened bids, where an auditor must again get one copy in all. |
| `replica`: `AReplicaThatIsBehindThoseWhoEcho...` | **Deleted with no reason given, and restored.** It passes. |
| `check/judging.py` poses a held exchange as a lessened load | Sound. The judge checks all the rest, `money.py` holds each island's total to the least that serves, and `documents.py` allows it only to an absent region, at the pool's price. |
| `check/`: a payment's tolerance, and a forgery of $50/h for one of $10/h | A mending. On the doctored market the old tolerance was $16.8/h, and missed the $10 too. The new one is at most about $0.6/h wider there. |
| the referee: a skewed round of a turn that has not begun need not be named | A mending. Nobody leads that turn, so no witness checks its rounds. Such a round must still never be certifiable. |
| the referee: nor need one that reaches a witness which has left that turn | A mending. By design, what an earlier turn left uncertified is forgotten. It too must never be certifiable, and `SECURITY.md` says that a liar need not leave proof. |
| the drill and the simulator tell each agent its line's rate | The simulator's agents assume what they did before, and a new test tells them nothing. |
| `gridtest`: a bus's price may miss by the rounding of the pairs' prices | A mending. The exact optimum failed once it was written to six decimals. The tolerance changes only where that rounding exceeds it, and a test pins both sides. |
| `sim`: `TurnsLostInAnOutage...` no longer demands that every drawn fault strike | A mending. With its cure taken out, it still fails. |
| the drill's proxy dates a link from its caller's handshake | A mending. A dead process's frames could be put down to its successor. |
| `client`: `NoAnswerTakesAHundredMegabytes...` is not built with the race detector | The same bound, with three more attacks, in CI's ordinary run. |
| `admm`: `ALeaderCannotForgeARefusal`; `gridtest`'s 200 bits; the signer's moved cases; the renames | As strict. Of the signer's moved cases, only the author's account was read. |
| `turn`'s doubling, the bound on unfinished frames, the demo's and the console's live tests, the referee's `checkGivenWay` | Stricter. `...ByAVastPrice` now has five replicas too. |

## What is left

In a pool with contingencies the referee checks only the balance, the penalty and the honest regions' accounts of a dispatch that has a liar's own figures in it.
That is new ground and no loss, but it is less than it checks without contingencies.

`check/` does not check how an island's held exchange is shared among several absent regions, or among one's buses, except that the flows must hold.

**The simulator's lost disks.** `SavingRacesRefusing` 4020394 wiped all three replicas and an agent within one interval, which left no copy of a locked dispatch. The simulator
now spares the last of those disks. A second reader found the old test wrong, since a wiped disk counts as a fault for its whole interval, and found no test disarmed. A flipped bit is not covered by that guard.

**The sweep's limit on one step.** It was 5 s on the wall, and failed once at a load of 100 on 32 cores. That step was the adversary's own search for the longest list that still
decodes, which takes up to 3 s of processor time. That search no longer counts. We first also replaced the wall by 1 s of the thread's processor time, but a second reader saw that this misses work on other
goroutines, so both limits now apply.

## The tests that changed after `ae05232`

A third reader, who had written none of it, read each commit's changes to the tests, the referee, the generators, `gridtest`, `check/` and the lists of mutants.
The splits and renames were compared by their test names, numbers and counts of assertions, and lost none. Where a case had been taken out, it was put back and run.

### Looser, and now restored

| test | what had been lost | now |
| --- | --- | --- |
| `sim`: `HonestLeadersLongSolveIsNotAStall` | The 20 s solve must now be saved in 21 s, which is stricter. But a later commit dropped the demand that the leader stay, since ADMM fails it. | It must stay under bids. ADMM gets one change. |
| `sim`: `PoolWhoseEveryJobIsLong...` | The same commit cut the jobs under a hostile leader from 7 s to 6, without saying why. | 7 s had passed by luck: in 2 of 6 seeds then, and 1 of 6 now. Eight such jobs take all 56 s. A row of 6.5 s, which holds in all six, is added. |
| `solve`: `...AmongTwinCircuits` | Twins were renumbered 47 apart, so the usual, consecutive numbers were no longer played. | Both. |
| the same | No play bent an LODF by a hair any more, since a witness refuses that. No test showed that it does. | `AWitnessDoubtsAFactorThatIsWrongInItsLastBit`. |
| `coordinator`: `...InPoolsOfRoundNumbers` | The play at 9·10⁻⁸ MW no longer flipped the island's balance. | It does again, beside the play that does not. |

### Looser, and left so

| test | the demand that went | verdict |
| --- | --- | --- |
| `RollingUpgrade...` | Its grid went from 9,000 buses to 140, after it had failed. | **A workload changed to pass, and the failure is real.** The old grid still fails, twice of twice on a crowded machine, once with 5 of 15 intervals refused. Within 0.8 s of a 3 s deadline the pool hurries into a central solve that cannot fit, though the rounds had saved the first interval in 0.8 s. No upgrade is involved, and the sum promises nothing at that deadline. The smaller grid tests upgrades as strictly. **No test holds a large grid to so short a deadline.** |
| `gridtest` | The pairs of an outage with an LODF over 1,000 are no longer demanded. | It follows a new public rule, and is no wider: 999 and 1,001 are pinned, and the count must be exact. But the rule is a real loss of N-1 cover, and a checker that skips only bridges would disagree on such a grid. |
| `operator`: `AnOldDiskWithPlans...` | Inputs that mend a loss went on mending it after a restart. | Needed, since an old disk could bring them back. The region sits out, and never bids wrongly. The test now pins that, and that a bid ends it. The runbook says so. |
| `turn` | A turn of long solves lasts 13 s and not 11, or 21 s with jobs of 4 s. One with late agents lasts 19 s, once in an interval. | By design, and each figure is exact. The next turn could last 33 s before. That the stopped clock covers only one job after each certificate is the replica's rule, which these tests do not see. |
| `sim`: `leadersKeepTheirShares` | An honest leader may resign. | Only after it has itself said that its share is too short. |
| the referee's `equivocation` | A header that arrives after its turn must be named by the next leader's second round, and not its first. | Sound: that leader has nothing to wait for. The round must still never be certifiable, and the delay ends with the interval. `SECURITY.md` now says so. The seed that showed it passes under the old rule too by now, so no known run uses the exception. |
| the referee | Hard pairs can make an interval infeasible, and a hold lapses when contingencies are switched. | New ground: neither was drawn before. |
| `harmless.txt` | Four conditions were added, and two went. | Two repeat other checks. Two only decide when an agent sends a report again. |

### As strict as before, or stricter

- `gridtest`'s slack bus moves only the watts of an imbalance. The N-1 tests of `gridtest`, `coordinator` and `solve` that were tried pass without it too. Its price tolerance is tighter.
- The deleted tests of burdens and of the 47 slots went with their code. Their successors demand a schedule where a region could be left out, and a right price between limits a milliwatt apart.
- `coordinator`'s harness skips the prices under N-1 when a liar is left out, as it did without N-1. A region that is left out has none.
- The simulator still draws the window of one cent, in one seed of five and not three. It skips the steps of a resting replica, as the program does.
- The seven tests that became long ones are unchanged, and CI runs them. The warning's test has ten agents, and `limits` pins the small pools. `check/`'s short deadline is a second shorter.
- The other changes to the tests of `operator`, `attendance`, `agent`, `message`, `ledger` and `client`, to the drill and to `check/` keep their limits.

### What changed during that reading, up to `eee0172e`

| test | verdict |
| --- | --- |
| `RollingUpgrade...` | **The system was mended:** at short deadlines nothing kept a pool from hurrying at once. The old grid was then played once more, at a load of 150 on 32 cores, and still failed, but only the cold first interval was refused. The small grid stays. |
| `turn`: `ALongAuditLengthensEachTurnOnce` | A new test of a looser rule. Every turn may last 17 s if its audit is long, and the sum does not count that. |
| `harmless.txt` | Three more conditions. One, a witness's comparison of a schedule with its own, is listed as untested, and is not harmless. |
| the idle benchmark | Looser: the cold interval is now one in ten of the mean, and not one in five. |
| `figures`, `dispatch`: another region's pairs and inclusions | Stricter. The old lies are still told, with more beside them. |
| `sim`: the burden of phase shifters | A mending. The liar had enrolled none, so its attack was never played. |
| `client`: a stalling replica; `check/`'s headroom; the moved tuned loop | As strict. The first gets 40 µs more, by the new rule. |
| the drill reads proofs less often | Only in a soak, which still reads them all at its end. |
