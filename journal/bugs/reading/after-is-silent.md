# `?after=` did not tell a desk that its inputs were lost

**How it showed.** A disk went back to between two desks' requests for one interval. The second desk's outage was gone, and its next changes got 204. And after
a lost disk and one more restart, a feed of changes got 204 for ever while its region sat out.

**Found by.** The review of 582b9f50.

**Cause.** The agent asked only whether it held anything at all for that interval.

**Fix.** Every request with `?after=` gets 412 while lists are awaited. And the agent notes, for each list, the interval up to which its disk has had every
request. It stores that with each bid, and no further than the bid, since later intervals can still change. A request that builds on more gets 412. So a desk is
told of a lost correction too, and after any number of restarts.

**Test.** `TestAfterTellsADeskOfItsOwnLostInputs`, `TestAfterTellsADeskThatItsCorrectionMayBeLost`, `TestAFeedOfChangesIsToldWhileItsRegionSitsOut` and
`TestAFeedOfChangesOutlastsRestartsThatCanHaveLostNothing`.

**Cost.** A plain restart between a request and its bid costs that feed one 412, and so does the first use of a list with `?after=`.
That [the agent notices the loss by itself](../inputs/lost-before-any-bid.md) came later.
