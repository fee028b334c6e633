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
