# View changes that were signed years apart added up for an empty disk

**How it showed.** Two replicas, hostile at different times, had each signed that they were done with turn 2³⁶ − 1. Sent together to an agent or a replica with an empty disk, those put it in turn 2³⁶, and it never voted again.

**Found by.** The review of 582b9f50.

**Cause.** View changes counted under every roster since that of the party's newest outcome, and an empty disk has none.

**Fix.** An agent counts them only under the roster in force, and only once a majority of the replicas have shown it no newer one. It loses nothing, since the replicas sign anew under each. A recovering replica whose ledger ends under an older roster takes no view change, lock, certificate or round until that ledger is as long as those of the rest of a majority.

**Test.** `TestViewChangesOfDifferentYearsDoNotAddUpForAnEmptyDisk`.

**Cost.** None that we know of: such a replica could not have rejoined any sooner.
