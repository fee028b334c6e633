# A locked dispatch whose every copy is lost stops the pool for good

**How it showed.** Replica 3 is down while the agents lock on a dispatch. The two replicas that stored it lose their disks, and so does one agent that sealed it. The interval then stays unknown. That takes more faults than are assumed.

**Cause.** The replicas rebuild a dispatch from the agents' parts, and one part no longer exists.

**Fix.** Still open. We see no safe cure. Those who remain cannot tell this from a run in which the two replicas saved the dispatch and served it before they lost their disks, so any other outcome could contradict what a client has read. To commit it without that part would call a dispatch saved that nobody can serve. The runbook now has a way out, [founding a successor](../docs/runbook.md#founding-a-successor), and step 11 of the guide plays it with real processes.

**Test.** `TestALockedDispatchWhoseEveryCopyIsLostDoesNotStopThePool`, whose second case is expected to fail, and `TestDeploymentGuideWorksAsWritten`.

**Cost.** The members need new keys and a new `pool.json`, and intervals count from 1 again.
