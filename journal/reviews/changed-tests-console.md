# Tests changed with the explanation of prices

None was removed.

| test | change | why |
| --- | --- | --- |
| `TestNoReplicaCanLieToTheVerifiedConsole` | It follows a region's link with `&at=2`, sees that interval pinned, and presses Newest. The rest is as it was. | An interval's page now leads to that interval of a region's history. |
| `TestWatchesALivePoolSaveADispatchAndCatchALiar` | It searches for "Branch N", where it cut that to "N". It also wants flows, and a price's split. | A search takes the page's own words. `TestAThingIsFoundAsThePagesNameIt` has the bare number. |
| `TestAGeneratorIsShownWithItsOwnKindOfOffer` | Four more cases. | A unit at a limit says why. |
| `TestOpenAPIDescribesARealPool` | It also asks for a price's parts. | The operation is new. |

## A wait that ended too soon

`TestNoAlarmIsOverwrittenBeforeItIsAcknowledged` failed once, with an alarm that began at interval 2 and not 1. It waited for the words "Interval 1", which the page also shows while that interval is overdue.
So, by our reading, the page's first dispatch was the second, and a page looks no further back than the first that it sees. The test now waits for the link to each dispatch. Its demands are the same.

That leaves a gap in the console, which is not mended: a page that is open before a pool's first outcome, and does not see that outcome, raises no alarm for it.

## Races in the waits, cured by kind

That gap is now mended, and `TestAConsoleThatHasSeenNoOutcomeMissesNoAlarm` holds it. No change below drops or loosens an assertion. Each race was found by reading.

| tests | change | the race |
| --- | --- | --- |
| all that click | `click` and `follow` are one. It measures, tests what is on top and clicks in one call, waits for a disabled button, and waits for the page that a link leads to. So the event is made in the page, and no test moves Chromium's own pointer. | The page moved between the calls. The pointer stayed over a plot or the map, which then showed what it pointed at. The next step could act on the page before. |
| all that type | `press` waits for the focus, and then uses Chromium's keyboard. | The console dropped a search of the map that was typed before the roster came. That is mended, and `TestNeitherALoadingPageNorStaleInputsLookFresh` holds it. |
| all | The browser ends before its servers, and may take two minutes to start. | It could reach another test's server at a port that had been given up. |
| `TestTheVerifiedConsoleShowsANoticeAndCountsTheLastReplicaAsUp`, and three in `client` | A site that is down hangs up on callers, and keeps its port. | Another test's site could take the port, and answer with the same keys. |
| all that use `Sites.Show` | The sites change at one instant. | An honest site that was read in between was blamed for an old answer. |
| `TestADeadReplicaIsNotHiddenByItsProxy` | The crash waits until the listener has closed. | A link could close first, and the dial then succeeded. |
| those in `internal/node` that use `giveAtOnce` | The regions get their inputs together. | One slow write made the last region late, and so absent. |
| those in `cmd/tieline/settlement_test.go` | `play` waits until every replica and running agent has the interval. | A statement was read from a party that might not have it yet. |

**Checked by someone else,** from the diffs of this last table. No assertion is lost. But no test now uses a real pointer, so a fault in hovering, or a page that is drawn again between a press and its release, would go unseen.
