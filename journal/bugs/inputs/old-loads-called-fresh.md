# Old loads were published as fresh

**How it showed.** A feed of loads died, or was turned away for a bound, while telemetry, offers or outages still came. Every dispatch was `fresh`, no alert
fired, and `wait_for_inputs` did nothing. On real nodes interval 8 was fresh on the loads of interval 1.

**Found by.** The review of 582b9f50.

**Cause.** Any list, and any row of any file, dated the inputs.

**Fix.** Only `loads`, `{}` and the rows of `loads.csv` date them. A first cure set aside only telemetry and the lists in `feeds`, so by default an offer still
did. It also let `max_capacity_jump_mw` widen while only offers came, so the bounds count any list. `pool init --from` relied on the old rule, and wrote no load
for an interval in which only an offer changed. It now writes one for each.

**Test.** `TestADispatchIsNotFreshOnTheLoadsOfADeadFeed`, `TestAnotherDesksListDoesNotMakeOldLoadsFresh`, `TestOffersDoNotMakeOldLoadsFreshByDefault`,
`TestTheBoundOnCapacityDoesNotWidenWhileOnlyOffersAreSent` and `TestAWorkloadsFilesDateAnIntervalInWhichOnlyAnOfferChanges`.

**Cost.** A region that sends only offers must add `"loads": []`. The date says nothing of the other lists: a dead desk of offers cannot be told from a quiet
one.
