# Tests changed for fewer rounds and a quicker central solve

| test | change |
| --- | --- |
| `TestAMarketTakesTwoRoundsAndThreeInItsTightHour` | It allows three rounds, not four. |
| `TestTheSumAllowsForWestmarksCentralSolveUnderContingencies` | It was an open bug in `limits`, and asked for 2.4 s for a solve and as much for its check. It is now in `offline/solve`, makes the solves, and holds their metered time with the check to `LongestSolve`. It takes a witness to solve beside the leader. The README's other half of that bug has `TestTheSumAllowsForLongBriefs`. |
| `theSum` in `limits_test.go` | Eight jobs of 0.75 s became four solves of 1.5 s. A replica now logs `slow` after 1.5 s. |
| every test that goes by the solver's meter | An iteration of a central solve counts about half as long, as it now takes, and a screening of a region's own pairs an eighth. |
| `TestAReplicaIsAheadOfTheOthersOnlyWhileTheLastAnswerIsBarelyLate` | It demanded that a leader hand over at once after a long overdue answer. That made `TestAgentsWellUnderAThirdAndOneReplicaCannotHaveAnIntervalRefused` fail, which is unchanged. It now demands a wait, of 0.1 s at most. |

**Checked by someone else,** from this table and the diffs in `limits` and `attendance`. The sum is the same 6 s. The reversed assertion still bounds the wait, and no fault test changed for it.
The Westmark test is **not as strict**: it allowed for a solve and then its check, and now assumes that they overlap, by a meter that was halved meanwhile. It shows the bug cured only as far as that meter is true, which we did not measure.

**Measured later,** once, on three cores of a busy machine. The four solves with their checks took 1.57, 1.18, 1.02 and 1.27 s, where the meter says 1.41, 1.40, 1.31 and 1.43. So the meter is about true.
`TestAWitnessSolvesBesideTheLeaderAfterADispatchHasFailed` shows the overlap, so the old test was wrong to ask for two solves in a row.

`TestSlowWitnessesAddNoSolveToASlowLeaders` shows it for a whole interval with repeated central solves. That takes 7.74 simulated seconds, 21.54 with witnesses that are 21 times as slow, and 21.30 with such a leader too. If solves and checks came in a row it would take about 35.
