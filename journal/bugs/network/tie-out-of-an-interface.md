# A tie could be taken out of an interface

**How it showed.** Most replicas and one neighbour had a region seal 2,700 MW on an interface that it limited to 500 MW, with nothing listed.

**Found by.** The review of 582b9f50.

**Cause.** A tie counts in an interface only if its From end lists it, and only the replicas compared that list with the pool's map.

**Fix.** Each agent and auditor makes that comparison for every region that it is shown (`keepsToMap`). It also sees that a region with no line in an interface adds nothing for lines.
One that has a line there can still misstate its flow, as it can any of its own figures.

**Test.** `TestReplicasAndOneAgentCannotTakeATieOutOfAnInterface`.

**Cost.** None.
