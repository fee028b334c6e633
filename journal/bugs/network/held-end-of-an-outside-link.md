# A held region kept a link from the outside that had been retired

*Ended in format 5: see [the held region](../../decisions/held-as-bid.md). The rest is as it stood before that.*

**How it showed.** A link brought 100 MW from an outside network to a region with no gateway, which was down when an amendment retired it. The pool then made 570 MW for 670 MW of load. A new link was missed likewise.

**Found by.** A test of outside networks on a real pool. 55123b86 has the bug.

**Cause.** No roster has such a link, and a refit kept the signed trade.

**Fix.** The refit compares that with the enrolled stand-in's. The region then states 0 for a retired link, and its enrolled figure for a new one. The code that follows a ruling moves the power, with all its guards.

**Cost.** The held `load_mw` then follows from no bid. So against such a dispatch, an export's load may differ by the MW of its links if its region has enrolled again. It is not compared if the region has enrolled other equipment since. Against the dispatch that covered it, the check is as exact as before.

**Tests.** `TestAHeldRegionFollowsALinkFromTheOutsideThatIsRetiredOrBuilt` and `TestAnExportIsNotBlamedForALinkFromTheOutsideThatWasRetired`.

**What stays open.** A trade has one entry for a link, so a link that moves to another bus stays at the old one. `TestAHeldRegionFollowsALinkFromTheOutsideToAnotherBus` is expected to fail.

A stand-in of format 3 has its links' MW and no trade, so only the earlier enrolled stand-in shows that a link is new. A refit has that only if other equipment changes too. Nor can it take a link from such a stand-in.

No roster or part shows a new link, and it may be all that joins its network to the pool. To compare the load wherever none shows would blame a true export. `TestAnExportsLoadIsComparedThoughItsHeldRegionHasBuiltALine` is expected to fail.
