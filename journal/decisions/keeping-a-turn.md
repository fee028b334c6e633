# A leader whose rounds get somewhere keeps its turn

## The problem

On [the hard days](hard-days.md), honest leaders lost their turns in most intervals of over 10 s, and two rows ended in a central solve with nobody lying.
We traced `congestion`, `forty` and `shortage` at `515aba9e`, with seed 731906, on 16 busy cores. There were six causes.

| cause | what the trace showed |
| --- | --- |
| A share held 10 s and one update, however far the rounds had got. | `congestion` had five changes of leader in one interval. Every later leader made one round, and handed over. A solve under way was lost. |
| Trials began cold, and ran on when no longer wanted. | They took 8 to 16 s beside solves of 5 to 7. The witnesses used 323 s of processor time, and the leader 158. |
| Rounds were "about to end" for five steps of bids only. | The honest cold start of `forty` was at its seventh. It disclosed at 31 s, for a central solve of 21 s, and was refused. |
| A round had a quarter of the time left, even if no central solve fitted after it. | `congestion` gave up a round at 30 s, for a central solve of 31 s. |
| A round's content had 2 s to reach a witness. | In `shortage` it waited 2.5 s behind 19 MB of reports that the leader was passing on. |
| A link was slow if its round trips were long for a second. | A full line, or a busy loop, looks just so. |

We had guessed that a new leader starts from cold multipliers. It does not: a witness keeps those of each update that it checks. Only its trials started cold.

## The share

| option | what became of it |
| --- | --- |
| Each step of the optimiser's clock renews the share. | Not built. A liar would get 10 s for each of up to 17 steps. |
| Each step earns a time that follows from the grid's size. | Not built. A liar could take all of it on a calm day, and it is too little on a hard one. |
| The clock stands for every solve that a witness repeats. | Not built. Every witness would try every solve, and the time on lines would still add up. |
| **A new step gives back what this replica has itself spent on a round.** | Chosen. That is its longest work on any round of the interval, and its wait for this round's answers. |

Nothing is given back that would carry the share to within 2 s of the end of the rounds. So the sum, which begins at that end, is as it was.

A liar can still draw out each step by about the witness's own longest round, and by what it can make an agent wait: 0.26 s, or about a second if it keeps a large report to itself. In a quick pool that is next to nothing.
Where one round is far longer than the rest, as a cold one is, that can take it to within 2 s of the end of the rounds. Its successor then has only those 2 s, and not what [the table](#the-sum) gives.

The wait counts only beyond the slack. At first all of it did, and [a liar made slack](../reviews/attack-turns-and-audits.md) by sending its rounds to some agents late.

## The other five

- A trial starts from the witness's multipliers, and the solver's meter stops it once it is abandoned. None is made of work that the witness [has done beside the leader](beside.md).
- The count of five steps is gone. A pool that is short of time for its solves has one last moment, 33 s of 60 at 70,000 buses. Hurrying sooner makes room for no further central solve.
- A leader whose last solve took over a sixth of the time left does not ask for the data for lack of time. A central solve took 6 to 25 times as long as a round's.
  A large round may work until the rounds are to end.
- The 2 s count from the last reports that the leader sent. A liar that trickles those is left to the idle clock, which gives it 7.5 s.
- A link is slow only if it lags from before a round until after its certificate.

## What it gains

In the simulator, with nobody lying:

| | `515aba9e` | now |
| --- | --- | --- |
| seven solves of 5 s, at a deadline of 180 s | a change of leader | none |
| three solves of 11 s, at 60 s | the regions disclose their data | saved in 33.5 s without |

With the share's rule and the warm trials alone, `congestion` kept one leader through five rounds, and was still refused: its fifth solve ran out of time.

At `abbab01a`, which has the next leader solve too and a quicker solver, one run of each on 16 overloaded cores gave these. They were not judged.

| | `515aba9e` | `abbab01a` |
| --- | --- | --- |
| `congestion`, as the ratings fall | five changes of leader, a central solve, refused | no change, no central solve, saved in 35.6 s |
| `forty`, cold | four changes in 31 s, a central solve, refused | one, at 29 s. It used up all its steps of bids, and so still had a central solve, and was refused. |

With the larger mesh of `4bcf5664`, both rows then ran with no change of leader and no central solve. `forty` took 23.5 s cold, and `congestion` 22.9 s as the ratings fell. That is one run of each, on the same seed.

## Agents that all wait for their disks

Seven simulated agents whose syncs take 4.5 s had one left out in 18 of 44 runs at `515aba9e`, and now in 2 of 44. In one of those, a leader that heard no quorum resigned, and the second change of turn cost one agent an extra sync.

| rule | runs with a region left out |
| --- | --- |
| A leader does not blame itself while no peer reaches a quorum either. | 3 of 40. Kept, since it ends that needless change, but the rate is no better. |
| That also spares the first leader, by the peers' word alone. | 14 of 60. We did not find out why. |

So `TestAgentsWhoseSyncsTakeSecondsHaveTheirIntervalSaved` still depends on its seed. An agent that is twice out of step with the rest has used up its allowance.

## The sum

At 70,000 buses under N-1 the default deadline was 159 s. A share was a sixth of that, and the sum holds three: one before the pool hurries, one after, and one for a witness that restarts.
So each second of solving cost two. And the rounds had only 2 s after a liar's share, though they need some 15.

A share now leaves out the large solves, since its clock stands for those. The rounds get the time of one central solve on top.

| buses, regions | deadline before | now | share before | now | rounds after a liar's share, before | now |
| --- | --- | --- | --- | --- | --- | --- |
| 12,000 in 400 | 60 | 61 | 10 | 10 | 2.4 | 3.4 |
| 25,000 in 400 | 79 | 73 | 13.2 | 10.2 | 2.3 | 5.2 |
| 70,000, with small messages | 159 | **130** | 26.5 | 12.2 | 2.4 | 16.3 |
| 70,000 in 400 | 169 | 140 | 28.2 | 13.8 | 2.4 | 16.3 |
| 70,000 in 40, one of 15,000 | 208 | 179 | 34.7 | 20.3 | 2.4 | 16.4 |
| 100,000 in 5,000 | 329 | 258 | 54.8 | 19.3 | 2.4 | 37.9 |

**60 s is out of reach.** Of the 130 s, four central solves take 63, the rounds with a liar's share 28, and late answers, faults and the refusal 39.
A minute leaves each solve about 1.9 s, and one takes 11 s on a calm day, and 21 to 31 in the drills above.

| what could shorten it | why not |
| --- | --- |
| Three solves: take a region's data once, as a pool that is short of time does. | It would save about 17 s. But an honest region that restarts with newer inputs would be left out, against P28. |
| Eight cores in the place of four. | A central solve kept fewer than three busy. |
| Ending a hostile agent's rounds by the barrier on the bids. | The agent never settles, so only its data ends the interval. Disclosing that one region's alone needs a rule for who is at fault, and its reports need not show that. |

The sum counts a calm day's central solve. A liar on a hard day can still have an interval refused.

## E11

A witness that solves beside the leader holds the same pairs, so it has the same luck, and asks for the central solve when the leader does. That covers E11 while the two are in step.
It does not after a restart, or on another release, and no test shows it.

## Back to one share

The rule above let a liar slow an interval by 17 s, where the promise had been 10. Three parts of what a step gave back were more than an honest leader would have cost.

| part | what a liar got | now |
| --- | --- | --- |
| the witness's longest round | one cold round's work for every quick step after it | Only that round's own solve or check counts. |
| a trial | a solve without caches, which is several times the leader's | It stops the clock once after the last call, as it did before the rule, and is not given back. |
| the wait for answers | 0.26 s a step, or a second with a large report | It is not given back. |

The longest round had stood in because a witness seldom timed a solve. But the leader and the witnesses that [solve beside it](beside.md) now time every one, and they are a majority.
The remaining witnesses only check, so on a very hard day they may sign that they are done, which ends no turn. It does if the witness that solves lies, and that costs one change of leader.

**We guessed that the waits for answers no longer mattered,** since [a cold start has half the rounds](sketches.md). But `worst` runs at a deadline of 60 s, where its default is three minutes, and so has a share of 10 s and not 20.
Its honest leader lost its turn in each of three cold starts on a quiet machine, and they took 31.2 to 33.1 s. Beside its solves that interval has some 14 s of large reports, copies and the large region's own work.
A witness cannot tell those from a leader that keeps a report or a copy back. So a pool whose deadline does not fit the sum keeps the longer bound, if it has a large region or has had a long solve, and that is E13.
The first of those came of the simulator: with the strict share, an honest large region that took 2.4 s over each answer was left out on one seed of eight, once a liar had made the pool hurry.
To close it, a witness would have to work out from the sizes what each report and copy needs.

A pool under `admm` on slow lines may change its leader once in each share, as it did before the rule.
