# Tests changed with the explanation of prices

None was removed.

| test | change | why |
| --- | --- | --- |
| `TestNoReplicaCanLieToTheVerifiedConsole` | It follows a region's link with `&at=2`, sees that interval pinned, and presses Newest. The rest is as it was. | An interval's page now leads to that interval of a region's history. |
| `TestWatchesALivePoolSaveADispatchAndCatchALiar` | It searches for "Branch N", where it cut that to "N". It also wants flows, and a price's split. | A search takes the page's own words. `TestAThingIsFoundAsThePagesNameIt` has the bare number. |
| `TestAGeneratorIsShownWithItsOwnKindOfOffer` | Four more cases. | A unit at a limit says why. |
| `TestOpenAPIDescribesARealPool` | It also asks for a price's parts. | The operation is new. |
