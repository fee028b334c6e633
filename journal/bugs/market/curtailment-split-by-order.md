# A curtailment is split among linked islands by the order of a simplex (open)

**How it showed.** Two absent regions import over HVDC links, and there is power for only one. The one behind the link with a toll can be served. In [29 of 285 random cases](help-by-the-fewest-links.md) another split was cheaper, by up to $23/h.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** The linear program minimises only the total, and agents check only that. So replicas that all lie can choose the split too.

**Cure.** None has been tried. A second objective, or any fixed rule, could be checked.

**Test.** `TestACurtailmentIsSplitAmongLinkedIslandsAtTheLeastCost`, which is expected to fail.
