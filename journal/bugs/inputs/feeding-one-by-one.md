# On demand, a program that feeds the agents one by one stops the pool after a restart

**How it showed.** One program fed four agents in turn, while one replica of three was down. The first agent restarted with its disk whole. Its request got 503 every 20 s, the program repeated it as told, and the interval never opened.
In another run all the agents restarted, and the program went on to the next one after each 503. The third request opened the interval and was held until its outcome. So region 4 was fed too late, and was left out.

**Found by.** A tester, on real processes, while attacking [the cure for a forgotten bid](on-demand-bid-forgotten.md).

**Cause.** Until every replica has answered, an agent cannot tell a plain restart from one on an old disk whose lost run bid the next interval. So only that interval's outcome confirms its inputs, and the outcome needs the other regions' inputs.

**Fix.** [The vault](../../decisions/inputs-store.md) cured it: no interval is contested any more, so no request on demand waits for an outcome. Before that we weighed two cures, and built neither.

- *Confirm once a majority of the replicas have answered.* That is what earlier builds did. `TestAnOldFolderOnDemandTakesNoInputsForAnIntervalWhoseBidOnlyAnAbsentReplicaKnowsOf` is the case in which the 204 is then for inputs that the dispatch may not use, which is worse.
- *Answer 503 at once, and hold no request.* A program that goes on to the next agent would then leave no region out. But one that repeats its request would stop the pool all the same, and one that feeds side by side, as it is asked to, would get 503 where it now gets 204.

A program that feeds the agents side by side is not affected, and nor is a pool with a clock. The wait also ends when the replica returns.

**Test.** `TestOnDemandAFeedThatWaitsForEachConfirmationGoesOnAfterARestart` and `TestOnDemandAFeedThatGoesFromAgentToAgentLeavesNoRegionOutAfterARestart`.

**Cost.** Nothing has changed.
