# An attack on leaders' turns, attendance and short audits

One reader took [keeping a turn](../decisions/keeping-a-turn.md), [the solve beside the leader's](../decisions/beside.md) and [short audits](../decisions/short-audits.md), as they were between `85a332b3` and `9304b2d2`.
All runs were in the simulator, on grids of up to 6,000 buses.

## Finds

| find | state | test |
| --- | --- | --- |
| A leader could fake the wait for answers that it is given back. It sent each round to half the agents late, which makes slack, and to one not at all. It held a share of 30 s for 45, and at a deadline of 60 s it reached the cap. | Mended: slack is not given back. | `TestALeaderThatMakesSlackEarnsNoTimeByIt` |
| Once the rounds are overdue, a witness's own solve asks for the data at once. That stood for the trial of a leader that rightly goes on, so the witness had no excuse for its long solve. | Mended: it then makes a trial instead. | `TestAWitnessThatWouldEndTheRoundsStillTriesTheLeadersSolve` |
| [A region that returns in time has had its stand-in shown](../bugs/consensus/stand-in-shown-early.md). | Open, as S9. | `TestTheStandInOfARegionThatReturnsInTimeIsShownToNobody` |

The simulator hid the second, since `LongSolves` charges a request for the data as much as a solve. So its test drives one replica.

## What held

| attack | result |
| --- | --- |
| The staggering leader, in 18 variants | Each interval was saved without disclosure. At 60 s no turn lasted beyond 2 s before the end of the rounds. |
| An agent that is paused for 2 to 4.5 s | It is covered. |
| A region of 3,000 buses on 1 Mbit/s, silent while it works, and slower than the others by a second | At most one round went without it. The interval took 47 to 48 s, against 48 to 53 without the new rule for missing regions. |
| Each replica in turn sends 40 altered copies of each audit reply, in and between intervals, under N-1 with named contingencies. In half the runs an auditor restarts in its audit. | Of 7,700 copies none made a panic, a delay or an absence. |
| An agent does the same with its requests | Likewise, of 600. |

## What was only read

- A witness takes its own update only for a header with the same roots, and those cover the inputs, the skeleton and the pairs. The checks of the parent, the inputs and the absent all come first.
- The draw is as it was. A request between intervals shows only the draw for a dispatch that is saved.
- An auditor keeps a stand-in by its digest, roster and skeleton, and an excerpt only if the dispatch commits to it.
- Each step gives back the witness's longest round. So one long cold round lets a liar lead until 2 s before the rounds end, and a successor that needs longer has to ask for the data. That is within S7.
- A witness that becomes leader during its solve drops the result, and solves again. A leader that hands over does so at just that moment.
- `solveTook` outlasts its interval. After a long central solve, a leader that has not solved since may make one more round before it asks for the data.

Nothing was tried with five replicas, with a pool that is short of time for its solves, or with agents that share a process.
