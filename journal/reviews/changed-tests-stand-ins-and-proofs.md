# Tests that changed with enrolled stand-ins and the new proofs

A reader who wrote none of them read the changes since 5e48ea34 to tests, referees, patches and lists of mutants, and the journal's new entries.
The verdicts come from reading, unless they say that something was run. No sample of formats 1 to 3 was touched.

## Put back

| test | what had happened | what it does |
| --- | --- | --- |
| `TestALyingAgentCannotHaveANoticeWithdrawn`, `TestPledgesByRetiredKeysDoNotStopThePool`, `TestAReaderThatResumesInsideARefusalIsToldOfNoIntervalTwice` | New files took their files' names, and they were lost. | They pass. |
| `TestAPoolGoesOnWithoutAGatewaysHolderThatEnrolledUnderFormat2` | It and its known issue gave way to an easier case, in which the holder has been dispatched once. | It still fails, as expected. |
| `TestAgentThatNeverConvergesCannotHaveALargeRegionLeftOut` | Its pool was made to enrol no stand-ins, since the default has the interval refused. | The old workload is `TestAFounderThatNeverConvergesCannotStopAPoolWithHardLimits`, an open bug. |
| `TestALieToAnAgentThatIsPausedUntilTheIntervalEndsIsNamed` | It got a period and a third interval. The old test was wrong: it ended after 6 s, and the lie arrives after 12.5. | `TestALieThatReachesAPausedAgentInAnIdlePoolIsNamed` plays the old pool for long enough, and passes. |
| `TestOneMagnifiedOutageMayHaveAnyNumberOfPairs`, `TestWhoeverForcesTheCentralSolveCannotChooseAFloodByNumber`, `TestAReaderRejectsFalseFiguresOfAnAbsentRegion` | They had moved under format 3, though they hold of format 4. | They pass under both. |

## Less strict, and left so

- `TestAMarketTakesTwoRoundsAndThreeInItsTightHour` allows a cold start 9 rounds for 7. That is the recorded cost of [the narrower window](../bugs/market/default-window-shows-offers.md).
- Tests of absurd stand-ins moved under format 3. Most are about concessions that format 4 lacks. But five also showed that the pool goes on, and their solves fail when run under format 4.
  They are `TestARegionWhoseStandInIsAbsurdCanStillBeLeftOut`, `TestAnHonestRegionIsNotLeftUnguardedAlongWithALiar`, `TestALargeHeldRegionCannotForceADenseCentralSolve`,
  `TestAStandInThatIsTakenHasNoOverloadThatIsTooLargeToList` and `TestASecondLiarThatBreaksTheSolveIsFoundWhileTheFirstIsAbsentAndAbsurd`. That is [an open bug](../bugs/network/tuner-stops-the-pool.md), which only the pledges keep out.
- A drill enrols no stand-ins. So the judge's workloads do not test how a default pool treats an undispatched region. The simulator and the rig do.

## As strict

- The liars that got chained or made-up parents would otherwise be convicted before their attack began.
- The referee's new rules follow format 4. Where a clock is ahead it holds a seal to the true time, which is what is promised.
- The tests of lapsing stand-ins that moved under format 3 have counterparts in `refit_test.go` and `refits_test.go`. A moved generator lapses nothing under format 3, which agrees with 55123b86.
- The tests of attendance, of older files and of restored pools changed with their rules, and each bounds the new rule on both sides.
- `TestAnOldPoolFileTakesNoAbandonedDraft` asks less than it did, but a test of an open bug has the rest.
- `TestReadsPassALockedRefusalOnlyIfTheNoticeCoversIt` had asked for reads that were shown to be stale.
- The other tests that lost their marks kept their cases, or got wider ones.

## Patches

These were read, and not run.

| patch | verdict |
| --- | --- |
| `outside-stand-ins` | As strict. It works out the enrolled outputs by itself, and judges the region as a held one. |
| `outside-pledges` | As strict. It only adds a field to the digest, and a check of it. |
| `impossible-telemetry` | As strict, since it demands one answer on each side of the threshold. But it takes that threshold from the product. |
| `script-cut-file`, `script-proxy` | They change only the setting up. What counts as the bug is the same. |
| `judge-angle-limits` | Only its note changed. |

## Arguments that no fix exists

| argument | verdict |
| --- | --- |
| A lie to a straggler, withholding, a pause just before the socket | They stand. Each has two runs that nobody can tell apart. |
| A leap of every clock | It stands, unless the pool gets a source of time from outside. |
| A file that is restored without its date | It stands only while leaving a row out calls a plan off. A row that says so, or a serial number, would cure it, and every feed would have to change. |
| A plan that vanishes when all go back | It is an argument about cost, and the entry names the cure. |
| Loop flow between one holder's gateways | It stands for a sole holder. Where there are several, the others could state those gateways' loads too. |
| Blame for a failed solve, or for a cascade | They show that blame cannot be placed. A solve that does not fail would cure both. |
| A lie of under 10⁻⁹ in a factor | It is a choice, as the entry says. |
| Forced disclosure | We could not refute it. It is a survey of designs, and no proof. |
| An outage that cancels a loop to eight digits | "There is no flow to limit" is true only of exact cancellation. The rest is a limit of 64-bit arithmetic, and is a known issue. |

## Known issues

Each line that left the README has a fix and a test, but for the holder from format 2, above. False resistances are not fixed: they count as a region's word about its own network, in SECURITY.md.

The README said without exception that a lie to a straggler is named before a dispatch covers it. A leader can [bury it under eight more headers](../bugs/consensus/lie-to-a-straggler.md).
That has a line, as have the remainders of enrolled stand-ins, of pledges, of rulings and of late evidence.
