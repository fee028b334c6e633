# On demand, an old folder can confirm inputs for an interval that it has bid

**How it showed.** By reading, and then on a whole pool. An agent bid in an interval, and came back with an older folder before that had an outcome. It found its loss, and yet answered 204 to other inputs for that interval.
Had its lost run got as far as the seal, the dispatch could have been saved without them. The tests show the 204. We have not staged such a dispatch.

**Found by.** A developer, by reading.

**Cause.** A pool with a clock [shuts the interval in which an agent starts](bug-old-folder-takes-inputs.md). On demand there is no clock to say that one is open, so an agent took inputs as soon as it had caught up.

**Fix.** Still open in part. A replica that lets an agent in already says whether it holds a report of that agent for the open interval. If any does, and the disk has lost inputs, a change for that interval is stored and bid, but gets 503 until a certified round has had the new bid.
Our first cure turned the change away. That left out every honest region whose disk was lost in an open interval, as our own drills and the check of the promises showed.
A seal needs rounds that a majority of the replicas have checked, and the agent hears a majority. So it is told, unless each replica that is in both lies or has restarted since.

That word cannot be checked. So it counts only before the agent has rejoined, and only after a loss. A liar can thereby only put off one 204.

The whole cure is to shut the next interval after every loss, whatever the replicas say. We have not taken it. Inputs are what opens an interval on demand, so a pool in which most agents had lost theirs would wait
until somebody opened one by hand, and so would any program that waits for each 204 before it feeds the next agent.

**Test.** `TestARegionBidsTheIntervalThatItsLostRunHasBidBeforeItConfirmsItsInputs`, `TestAnOldFolderOnDemandTakesNoInputsForAnIntervalThatItsLostRunHasBid`, `TestAReplicaCanTellOfAnEarlierRunsBidOnlyUntilTheAgentHasRejoined` and `TestAReplicasWordOfAnEarlierBidShutsAnIntervalOnlyAfterALoss`.
`TestAnOldFolderOnDemandTakesNoInputsForAnIntervalWhoseBidOnlyAnAbsentReplicaKnowsOf` is expected to fail.

**Cost.** Such a request waits for a round, and must be repeated if the region lacks other lists.
