# A leader could erase a region's share of the seal, and have the region left out

**How it showed.** A leader sent one agent a dispatch and then four empty rounds, and kept that agent's share of the seal from the witnesses. Every replica then found the honest region late.
In a variant the leader signed one header twice, and the agent's audit stopped. The leader was not named, and kept its turn.

**Found by.** The review of 582b9f50.

**Cause.** The empty rounds pushed the dispatch out of the agent's inbox and the witnesses' stores. When it came again the agent could not seal it twice, and repeated
only an answer that it had given to *another* header. It also told headers apart by their signatures as well as their content.

**Fix.** The agent always repeats the answer that it keeps with its result, which no later round displaces. It compares headers by their digests.

**Test.** `TestLeaderCannotHaveARegionLeftOutByErasingItsShareOfTheSeal` and `TestLeaderCannotHaveAnAuditorLeftOutBySigningOneHeaderTwice`.

**Cost.** None.
