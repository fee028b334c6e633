# The overload of a tie or an interface could go unlisted

**How it showed.** Most replicas and the agent at a tie's From end sealed a dispatch in which the tie was 500 MW over its rating, and listed no violation. The honest agent at the other end sealed it too.

**Found by.** The review of 582b9f50.

**Cause.** A dispatch lists a shared limit under one of its regions. The others were told of the overload, but were shown only a digest of what that region published.

**Fix.** An agent or an auditor is shown the published overloads and `Listing` of each neighbour and partner that is present. It seals only if those have their shared ties, pairs and interfaces just as it
was told them (`internal/protocol/dispatch/lists.go`). A copy whose lists are not those of the dispatch is ignored, so a leader cannot have an agent decline with one. A Merkle path for each entry would be shorter, but would
change the digests that readers verify. A tie's published shadow price is still only its From end's word, if the replicas lie too.

**Test.** `TestReplicasAndOneAgentCannotLeaveATiesOverloadUnlisted`, `TestTheFarEndOfATieSeesThatItsOverloadIsListed`, `TestRegionsSeeThatTheirSharedPairsAndInterfacesAreListed` and
`TestListsThatAreNotTheDispatchsAreNotTaken`.

**Cost.** The final round and audit replies change, in format 2. They grow by a dozen bytes or so for each pair and overload that a neighbour lists, so a region with thousands of those costs its neighbours
some tens of kB. An agent's stored piece is as it was.
