# One region could override its neighbours' limit on an interface, with nothing listed

**How it showed.** Two regions allowed 500 MW either way on an interface. A third gave it an upper limit of -3,000 MW, and offered power at $3,000. Its neighbours sealed 3,000 MW with no
violation, and paid $4.55 million an hour for power that was worth $105,000 to them. One wrong sign would have done the same.

**Found by.** The review of 582b9f50.

**Cause.** Where the regions' limits crossed, the lowest upper limit served as both, and the other was forgotten.

**Fix.** The flow is held to the value between the limits that is nearest to zero. Our first cure stopped there, and so still dropped a region's demand for a flow in silence. Now the
limits stay crossed, and are placed evenly about that value (`WholeInterface.centre`). The overload that they share is then the most by which the value passes any region's limit. It is priced,
checked and listed as any other overload is, so no new message or check was needed. If the flow gives way at the cap, the overload grows by as much in either direction. Towards the limit
that was passed it then overstates what any one region suffers, so [the true figure is listed in its place](../network/overstated-crossing.md).
Both limits give way by a few watts, which would cancel. Our second cure moved the held value by a fixed 10 W instead. Two such interfaces in series then fitted each other exactly, and honest witnesses
passed any price from -$3,000 to $3,000 in the region between them. The held value now moves by the interface's own relaxation, as a limit does.

**Test.** `TestOneRegionCannotOverrideItsNeighboursInterfaceLimitUnlisted`, `TestALimitThatAnotherRegionsCrossesIsListedAsPassed`, `TestLeaderHasNoChoiceBetweenTwoInterfacesWhoseLimitsCross` and `TestHardLimitsThatCrossAreProvenImpossible`.
`TestADispatchWithEveryInterfaceAtBothItsLimitsCanBeRead` holds the bounds on messages and documents to the longer lists.
The independent check in `internal/lab/gridtest` now demands that overload too, wherever a test draws limits that cross.

**Cost.** Such an interface can be listed twice under `constraints`, once for each limit. The encoding is the same, but a verifier must allow that, and give the overload to the first entry only. One that was written for format 1 rejects such a dispatch.
A pool without `line_price_cap` has no price at which to list an overload, so it refuses the interval until the limits no longer cross.
