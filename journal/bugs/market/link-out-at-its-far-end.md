# A link that only its far end has out still counted at the near one

**How it showed.** A named contingency that cut off only such a link's bus was skipped, though it should have been guarded against. An island that only the link could feed was dark, and not marked `dead`.
And the judge failed any dispatch that had a link with an undispatched end among its `links`, even as out of service.

**Found by.** [The check of the new market](../../reviews/promises-new-market.md) found the last. The others came from looking for more of [the same kind](open-tie-counts-in-losses.md).

**Cause.** A region states its idle buses and its pieces' supplies before it knows what the far end says, and it counted each link that its own end had in service.

**Fix.** It now leaves links out of both. Whoever joins the two ends adds `HVDC.Terminals`: the replicas from the inputs, and an agent from the links that it has checked against its neighbours'.
A link that only one end lists is now among a document's `unpaired_links`. It cannot be left out, since that end has sealed it.

`interior.withoutStranded` also reads only its own ends of ties. It acts only where reactances cancel exactly on the one way to a piece, and [is still wrong there](../../reviews/attack-market-cures.md#found).

**Test.** `TestALinkThatItsFarEndHasOutLeavesItsBusIdle` and `TestALinkThatItsFarEndHasOutFeedsNoIsland`, in `internal/lab/sim`. `TestALinkWithAnUndispatchedEndIsNotAmongTheLinks`, in `document`.
