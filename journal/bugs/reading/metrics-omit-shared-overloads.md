# An agent's metrics left out the overload of a tie that its neighbour lists

**How it showed.** `tieline_violation_mw` stayed at 0, so no alert fired, though the agent's API listed the overload.

**Found by.** A reading of the metrics.

**Cause.** They read only the region's own part, and a dispatch lists a tie or an interface under one region.

**Fix.** They add the shared overloads, labelled with the region that lists them, as a replica's are.

**Test.** `TestAnAgentsMetricsHaveTheOverloadOfATieThatItsNeighbourLists` in `node`.

**Cost.** None. An agent that did not seal the dispatch does not know those overloads.
