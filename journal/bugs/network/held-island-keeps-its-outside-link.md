# A held island kept its link from the outside

**How it showed.** A link from the outside ended at a bus that an outage had cut off, and fed its 100 MW alone. The region signed that and went down. The holders then said that the link had tripped.
The pool made 670 MW for a load of 770, with no shortage, nothing `ruled` and no warning. Where the region also held a gateway in its main piece, that stayed on its old schedule too, and the pool made 570 MW.

**Found by.** A test of held regions on a real pool.

**Cause.** `Network.movesMW` gives up if any bus that a ruling changes is idle, or in a piece with no fed tie. `interior.Rescheduled` then moves nothing of the stand-in.

**Test.** `TestAHeldRegionFollowsALinkFromTheOutsideThoughItsIslandCannot` and `TestAHeldIslandIsShortOnceItsLinkFromTheOutsideTrips` are expected to fail.
