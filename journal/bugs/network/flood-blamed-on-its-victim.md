# The rule against floods of pairs left out their victim

**How it showed.** When time was short, a region of three branches was left out of the central solve for the pairs that its large neighbour's outages put on them.

**Found by.** The review of 582b9f50.

**Cause.** A pair was counted against the region of its branch, whoever owned the outage.

**Fix.** A region is taken for a flood only if it also has two pairs for each branch whose outages are its own. That narrows the rule, and is still no proof.

**Test.** `TestARegionIsNotLeftOutForPairsThatAnothersOutagesBring` in `internal/power/coordinator`.

**Cost.** This rule no longer ends a flood that lies on other regions' branches.
