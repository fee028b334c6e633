# On demand, an old folder can confirm inputs for an interval that it has bid

**How it showed.** By reading, and then on a whole pool. An agent bid in an interval, and came back with an older folder before that had an outcome. It found its loss, and yet answered 204 to other inputs for that interval.
Had its lost run got as far as the seal, the dispatch could have been saved without them. The tests show the 204. We have not staged such a dispatch on a whole pool.

**Found by.** A developer, by reading.

**Cause.** A pool with a clock [shuts the interval in which an agent starts](old-folder-takes-inputs.md). On demand there is no clock to say that one is open, so an agent took inputs as soon as it had caught up.

**Cured in format 3.** The vault shows a new run every confirmed request, but one that was bid and never confirmed leaves no trace there. Every earlier cure looked for a trace of *this region's bid*, which a liar can hide.
The trace that cannot be hidden is of *the interval's rounds*. A seal needs a nonce, only the answer to a certified round has one, and a certificate needs a quorum of the agents, each of which has that round number on its disk.

So a new run asks the replicas for a `Lull`. Each answers once a quorum of the agents have echoed a fresh probe with no round of that interval signed. A majority's answers end the contest, and so does the outcome.
Until then a request for the interval is stored and bid, but not answered. It gets 503 if another bid is saved.

| option | cost |
| --- | --- |
| Open, or seal, only once the request is confirmed | Every interval of every drill waits for the vault: 0.09 s, or 0.7 to 1.4 s with a replica away, by [the earlier simulation](../../decisions/inputs-store.md#pools-on-demand). |
| Note the bid on the agent's own disk | It would pass the bug's test, and cure nothing on an old disk. |
| Take the word of all the replicas, without the agents | A witness writes down no round, so one that has restarted would say that there was none. |
| Always wait for the outcome | [A feed that goes from agent to agent](feeding-one-by-one.md) never opens the interval. |
| **Wait for the outcome only if the rounds have begun** | The interval is then open already, so no feed holds it up. One message more, which a pool with a clock ignores, and two round trips after a start. No bid waits. |

What it costs: on demand, the first request for the open interval after a start needs a quorum of the agents to be up. An agent that opened the interval and then restarted counts as having signed, since it reserves round numbers ahead.
If over a third are down or in that state, a feed must go on to the next agent without waiting for its 204.

`TestAnOldFolderOnDemandConfirmsNothingForAnIntervalOfWhoseBidNoHonestPartyHasATrace` passes unchanged, but its fixture plays the pool, and now says whether rounds have begun.
`TestOnDemandOnlyItsOutcomeConfirmsAnIntervalWhoseRoundsBeganBeforeTheRun` has a whole pool say so. `TestAnOldPoolCarriesOnWithItsHistoryOnceItIsUpgraded` called the store's `Put` once, and now waits for the confirmation as the API does.

## In format 2

**Fix.** Still open in one corner, which is described last. An earlier run can have bid only as far as the first interval that had no outcome when the agent caught up. That interval is **contested** if any of these holds:

- The disk has lost inputs, whatever the replicas say of a bid.
- Some replica has not answered since the start. It may be the only honest party with a note of a change that was never confirmed. This reason ends when it answers.
- The agent has not opened the interval, though a replica holds a report of it, or the disk had inputs for it at the start.

A change for a contested interval is stored and bid as usual, so it opens the interval, and the region takes part. But its request waits for the outcome. It gets 204 if that does not cover the region, or closes on a round which this run answered.
Otherwise it gets 503, and a repeat gets 409. The store remembers both states across a restart. A liar can do no more than put off the 204s of one interval after each start.

Two earlier cures fell short. The first turned the change away, which left out every honest region whose disk was lost in an open interval. The second went by a replica's word alone, and confirmed once a certified round had had the new bid.
But [a later leader can still be shown the first seal](bid-twice.md), and a repeat of the request got 204 even after that had been saved.
With or without a clock, a change for an interval that had passed without the region also got 204, though it would hold in the one that was in doubt. That now waits too.

*What is left.* The lost run bid a change that was never confirmed, and no honest party has a trace of it. For that the run's notes must have reached only a hostile replica, which passed the bid on to a witness, and the witness must have restarted since.
The next run then hears every replica, finds nothing, and looks just like a plain restart. We built two cures for that, and kept neither.

- *Seal only once a majority of the replicas have stored the note of the bid's inputs.* A hostile replica that carries a detour can drop just the notes. In the simulator, with one broken link, that had an honest region left out for 3 of the 6 choices of liar and link. Without the rule none was.
- *Contest the first interval after every start.* A new pool's agents have just started too. So with no fault at all, a program that waits for each 204 before it feeds the next agent never opens interval 1, as the API's own tests showed.

**Test.** `TestAnOldFolderOnDemandTakesNoInputsForAnIntervalWhoseBidOnlyAnAbsentReplicaKnowsOf`, `TestAnOldFolderOnDemandTakesNoInputsForAnIntervalThatItsLostRunHasBid` and `TestOnDemandARegionThatHasLostItsInputsTakesPartAtOnceAndTheOutcomeConfirmsThem` use whole pools.
The inputs alone have `TestInputsAreNeverConfirmedForAnIntervalThatWasSavedWithALostRunsBid` and the others of `contest_test.go`, and `TestAnOldFolderTakesNoInputsThatWouldHoldInAnIntervalThatItMayHaveSealed`. The agent has `TestAnAgentTakesNoEarlierRunsBidForItsOwn`.
`TestAnOldFolderOnDemandConfirmsNothingForAnIntervalOfWhoseBidNoHonestPartyHasATrace` is expected to fail.

**Cost.** After a loss, or a start while a replica is away, the requests for one interval are answered only with its outcome, or with 503 after 20 s. While the region still lacks lists they get 503 at once.
A program that feeds several agents must then not wait for one's 204 before it feeds the next, or the interval never opens, or [a region is fed too late and left out](feeding-one-by-one.md). A feed that waits for each list's 204 before it sends the next has its region sit out that interval.
If the agent restarts again before the outcome, a repeat gets 409 even if its inputs were used. No message has changed.
