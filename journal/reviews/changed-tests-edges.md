# Tests that changed with the clock, the readers and the console

| test | change | why |
| --- | --- | --- |
| `pool`: `TestClockIgnoresLeapsAndTakesCorrections`, "however long it lasts" | The leap of a day is disbelieved up to 2.4 hours, and believed a second later. Four cases are new. | [A lasting leap is believed](../decisions/suspension.md). |
| `sim`: `TestLeapOfTheClocksUsesUpNoFuture`, third case | Every clock's leap of a minute lasts 5 s, and not for ever. | For ever, it is exactly a suspension. `TestALeapOfEveryClockThatLastsForPeriodsCostsOnlyThose` has a leap that lasts. |
| `sim`: the referee's check that a seal is in time | It goes by the system's clock, and not by the party's reckoning. | That is stricter. The old check passed a suspended pool. |
| `client`: `TestAReplicaIsSentNoOtherReplicasToken` | A bare token with several URLs must be refused. It used to expect it at two of them. | That was the leak. |
| `client`: `TestAClientTakesNoDispatchThatARetiredKeyCompletedBesideARefusal` | The true refusal has the agents' confirmation. | Format 3 has no other kind. |
| `gate`: `TestWaitingEvictsOnlyAfterTheGrace` | Its callers say how long they have stalled, and one is evicted after exactly five graces, and not one. | [Only stalling is evicted](../decisions/slow-readers.md). |
| `console`: `TestAGeneratorIsShownWithItsOwnKindOfOffer` | Its units have a ramp window, and four cases are new. | It expected "Marginal" with no window, which was the fault. |
| `console`: `TestNoDispatchLooksBetterThanItIs` | "Last known: fresh" is "As of interval 6: fresh". | The old words stayed however old the dispatch was. |

The leap that lasts for ever is back, as `TestALastingLeapOfEveryClockUsesUpNoFuture`. It is expected to fail, since [no rule passes both it and the test of a suspension](../bugs/consensus/leaps-of-the-clock.md).
