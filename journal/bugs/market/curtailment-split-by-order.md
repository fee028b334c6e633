# A curtailment was split among linked islands by the order of a simplex

**How it showed.** Two absent regions import over HVDC links, and there is power for only one. The one behind the link with a toll could be served. In [29 of 285 random cases](help-by-the-fewest-links.md) another split was cheaper, by up to $23/h.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** The linear program minimised only the total, and agents checked only that. So replicas that all lie could choose the split too.

**Fix.** Under format 4 the split has the least cost of links, and islands that cost the same lose the same share. Each link's ends check that: see [the decision](../../decisions/split-of-a-curtailment.md).

**Test.** `TestACurtailmentIsSplitAmongLinkedIslandsAtTheLeastCost`, `TestNoEndOfALinkTakesAnotherSplitOfACurtailment`, `TestEveryRegionSealsTheSplitOfARandomCurtailment`

**Cost.** A small quadratic program, only while a held exchange gives way.
