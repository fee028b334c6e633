# A stand-in that gave one line two ratings stopped the central solve

**How it showed.** Under N-1, a hostile region listed two own pairs for a line that no outage moves, each with another emergency rating, and then went away. Every central solve failed its own check while that region was held,
and nobody could be left out for it. So any interval that needed that solve was refused. The search for a culprit then held every region, and that try panicked. The replica survives a job's panic, but the search was lost.

**Found by.** Drawing forged stand-ins, to attack the [fine check of pairs](../market/unwitnessed-twins.md).

**Cause.** All the outages that leave a line alone make one limit, so only the first is taken in. The rounds told such limits apart by their ratings too, but the central solve did not, and so could leave out the tighter one.
The panic came of prices with no fine parts, which a central solve has only if no region is present.

**Fix.** Both now name a limit in the same way, with its rating. The correction of prices always has room for fine parts.

**Test.** `TestAStandInThatGivesALineTwoRatingsStopsNoInterval`, which also shows that such a stand-in passes the replicas' checks, and `TestPricesCanBeTetheredWhileEveryRegionIsHeld`.

**Cost.** None. An honest region gives each line one rating.
