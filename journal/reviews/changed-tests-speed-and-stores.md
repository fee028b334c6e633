# Changed tests: large grids, audits and stores

A second reading of every change since 515aba9e to an existing test, script, attacker, model, limit or list of mutants, by someone who wrote none of them.

## Weaker, and restored

- **Three tests were lost.** 3091cc66 wrote a new test over `sim/away_test.go`, which held the tests of a returning region's short wait. Nobody had declared that.
  They are back unchanged, and pass. The new test is in `kept_audits_test.go`. Comparing the lists of test names at the two commits finds such a loss at once.
- **Two tests of a slow large region no longer had reports passed on,** since an agent with a quick line now sends them to every replica. A cold start on unlimited lines had no `Objects` message.
  Their agents are now not told their rate, which brings 18 such messages in that cold start. Both tests pass.

## Changed with the rule that they test

These ask for something else than before. Each is exact about the new rule.

| test | the change |
| --- | --- |
| `TestRoundsAreLeftForASlowerMethodOnlyAtTheLastMoment` | A very large pool's rounds go on until the last moment, even if they lead nowhere. Two cases that were overdue at 25 s are gone. |
| `TestLeaderCannotHaveAWitnessSendALargeCopyOutOfTurn…` | The first witness in line may now send a copy of 50 kB. One of 150 kB is still not sent. |
| `attendance/slack_test.go` | A region that was already silent is missing after half the patience, with no allowed delay on top. The old test of that delay now hears the region first. S9 is the cost. |
| `TestNoLengthShowsThatOneRegionsReportRepeatsAnothers` | One region's reports and equivalents may be packed against its own. Three new cases show that they are not packed against another's. |
| `FuzzPacking` | It no longer bounds the history. Two new tests do. |
| `TestTheSumFitsAPeriodAtTheLargestSupportedSize` | R28 is shown at 200,000 buses. Promise P30 also allows a longer turn than it did. |
| `window_test.go` | The widened window takes in the shortage too, so it has 14 offers. |
| size tests | The limits are doubled. The cap of 750 ties binds only regions of a size that was refused before, so it needs no upgrade step. |

## As strict

- The three survey tests set `TiesOpen`, which keeps their skeletons inside the interval, as they were. The two with a liar were also run with a forecast, and a liar from the start.
  It withheld its survey, and both passed under the first method. No committed test has that case.
- Scripts 05, 10, 11, 15, 27 and 31 show other traffic and the same outcomes. Script 11 has 6 turns where it had 12, which was not declared. No script shows `Switching`, but the frames' tests and the fuzzer have one.
- The spoiled brief loses its grades instead of being nil, so that it still reaches the study. The docket lies follow the fourth list, and gain one. The impostor keeps its note's flows, without which its report could not be restored.
- The barrier's tests lose an argument, and keep their tolerances. The tests of W28 and W31 to W33 are no longer expected to fail, and two ask for more.
- `tree_test.go` lets two files import the laboratory, where it let eleven. The models count in halves, and keep every old case.
- The test of a step's charge spins by the kernel's clock, and asserts what it did.
- The tests of two open bugs were moved to where those still show: a desertion at 25 s instead of 34, and 24 runs of slow disks instead of one. Neither was declared.
- The new harmless mutants each have a reason that fits. Only the two in `agent` were checked against the code.

## Left as it is

- A drill's interval 1 leaves out the warm-up, of up to a minute. The drill prints that time, so compare cold starts with it added.
- A drill's regions now enrol stand-ins unless its scenario allows undispatched ones. So fewer drills have open ties.
- `check/soak.py` passes `--stores 0`. Its workload is as it was, and no soak has stores.

## Do the liars still get to lie?

A throwaway patch noted whether each treachery in the simulator ever changed, dropped or added a packet. Some forty tests of audits, briefs, surveys, topologies and large regions ran with it.
Every one of their liars did. That does not show which check stopped it, and the simulator's other tests were not run so.

## Samples and documents

`internal/past` and the samples of formats 1 to 4 are untouched. The changelog lacked a step for `propose` declining an interval that is too early, and has one now.
A search of the new text for diaries, tools and paths found one comment with history in it, which is cut.
