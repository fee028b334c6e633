# A held island kept its link from the outside

**How it showed.** A link from the outside ended at a bus that an outage had cut off, and fed its 100 MW alone. The region signed that and went down. The holders then said that the link had tripped.
The pool made 670 MW for a load of 770, with no shortage, nothing `ruled` and no warning. Where the region also held a gateway in its main piece, that stayed on its old schedule too, and the pool made 570 MW.

**Found by.** A test of held regions on a real pool.

**Cause.** `Network.movesMW` gave up if any bus that a ruling changed was in a piece with no fed tie. `interior.Rescheduled` then moved nothing of the stand-in.

**Fix.** The rest of the stand-in moves. A piece with no tie in service injects what it did, and its difference is listed as a `held` shortage or surplus at the bus where the outside's power appears.
That is a curtailment, which everyone works out anew from the signed stand-in and the ruling. Like a cut it needs no penalty price. A shortage among the outputs would have stopped a pool with hard limits, or one whose holder is undispatched.
`rerun` starts from the schedules of the region's last bid.

A liar gains a way to list a false shortage at its own cut-off buses, which changes nothing that the solver sees. Its stand-in still stays whole if that would be over 10⁷ MW at a bus, or if it calls a gateway idle or its tie unfed, as no honest region does.

**Test.** `TestAHeldRegionFollowsALinkFromTheOutsideThoughItsIslandCannot`, `TestAHeldIslandIsShortOnceItsLinkFromTheOutsideTrips`, `TestAHeldIslandIsNotMovedByMoreThanADispatchCanList`, `TestWhatAScheduleLeavesInAHeldIslandIsListedAndPassesItsAudit` and `TestWhatAScheduleLeavesInAHeldIslandIsRerunExactly`.

**Cost.** The island's units are held, and its HVDC links are not called on, though either might have made up the difference.
