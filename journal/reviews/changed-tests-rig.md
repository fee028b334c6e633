# The rig's patches, and tests that were not put back

A second reading, by one who wrote none of them. Where it could, it gave each check something wrong to pass.
All 15 patches in `check/patches` apply together. The rig's `patience` and `offer-file` pass with 140 buses in 7 regions, and their records were then falsified.

## The patches

| patch | verdict | what it was given |
| --- | --- | --- |
| `outside-two-loss-points` | Right. It is the market's formula for each end, and the same as before where both ends give one point. | The two ends' points of 20 ties were swapped. P37 broke. |
| `outside-whole-patience` | Stricter, or the same, at every deadline. It still excuses an absence of 0.2 s under the patience, and adds up all those of the 10 s before the opening. | A region that was left out was shown as away for 4.5 s. P28 broke. The old threshold was 2 s. |
| `outside-offer-file` | It only adds. | The files were ignored, and then taken an interval early. P37 broke both times. |

## Tests that were not put back

| test | verdict |
| --- | --- |
| [The referee's 250 W](changed-tests-held.md#what-the-referee-calls-feasible) | Looser than it was, and right, by reading. The old test demanded a dispatch that breaks a hard limit. The promises ask for one only if the interval is feasible, which the referee still demands for each set of absent regions. |
| [The Westmark sum](changed-tests-rounds.md) | Right. By itself it does not count the witness's solve, but another test does. With witnesses that never solve beside the leader after a disclosure, `TestSlowWitnessesAddNoSolveToASlowLeaders` fails: 33.52 s against 21.30. |
| `TestALoopThatWasPausedForASecondIsBehind` | Its replacement is stricter. With the question to the replicas taken out, `TestAnAgentThatMissedAnIntervalInAPauseDoesNotSayThatItHasCaughtUp` fails. |

## Later changes

These were only read.

| test | verdict |
| --- | --- |
| The referee's `heldAt`, 5da71b39 | Stricter. A held shortage with no price must be gone. |
| The referee's `mayBeCut`, 5da71b39 and 45ef1842 | It follows the rule, but for one case. It also allows cuts after a limit has only turned soft, while another stays hard. The product makes none there. |
| The referee's `checkCuts`, 45ef1842 | Right. The rule bounds the exchange with each island, and not their sum. `check/money.py` does the same. |
| `TestALyingLeaderIsNamedInItsRoundAndReadmitted`, 7719a170 | Stricter. All five accusations must have the lie's party and round. Its package plays fewer pools at once, so it has less load by chance. |
| `check/record.py`, 7719a170 | As strict. A lie that starts twice covers the same time as before. |
| `TestARenumberedFileLosesNoFigureThatEqualsADroppedProducts`, `TestARowThatACapacitorOverloadsIsPricedBesideAHeldRegion` | They lost their marks. The first also demands a warning, and the right figures after the answer. |
| The check of an export's load, e6fe0b9b | Looser, for a held part only. A region with an outside link that has ever enrolled again has its held load compared with nothing. Against the dispatch that covered it, the check is exact. |

`outside-first-loss-point.patch` came out of this reading, and has had no second reader. A long run failed P37 in interval 54, which is the day's 18th played backwards, and the last before a line's first point.
With the patch a day has the same 203 points in its first, 18th and last interval, where 3 were missing from the first. The long run has not been repeated.
