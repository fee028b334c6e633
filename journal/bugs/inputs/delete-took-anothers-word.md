# One desk's DELETE took back the word of the feed of loads

**How it showed.** The feed of loads sent `{}` for an interval. Another desk planned an outage for it, and deleted that again. The region was then called stale or, with `wait_for_inputs`, sat the interval out.

**Found by.** A tester of the clients and connectors, on real processes.

**Cause.** `{}` has no list, so the agent keeps only a mark that the loads were spoken for. A deletion worked that mark out anew from the lists that were left.

**Fix.** The mark stays unless the loads, or all the lists, are deleted.

**Test.** `TestADeskThatTakesBackItsListLeavesTheWordOfTheFeedOfLoads`.

**Cost.** None.
