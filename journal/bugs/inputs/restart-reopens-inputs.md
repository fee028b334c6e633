# A restart reopened the inputs of a sealed interval

**How it showed.** An agent sealed an interval and restarted. Other loads for that interval got 204, and were shown as used, though the dispatch had the first
ones. Feeds that wrote through every restart met this 531 times in 24 runs.

**Found by.** The review of 582b9f50.

**Cause.** Which interval had opened was kept only in memory.

**Fix.** The agent stores its bid once it has acted on a certified round, which is before it can seal. After a restart it bids that again, and leaving the
interval does not undo it. A first cure stored it at the opening, and so shut out the true inputs of an interval that a wrong clock had opened. [An old
folder](old-folder-takes-inputs.md) needed more.

**Test.** `TestInputsThatWereBidCannotChangeAfterARestart`, `TestARestartDoesNotReopenAnIntervalThatWasBid`,
`TestARestartedAgentTakesNoOtherInputsForASavedInterval`, `TestLeavingASealedIntervalDoesNotReopenIt` and
`TestARestartTakesInputsForAnIntervalThatNoRoundHasOpened`.

**Cost.** Each interval writes the inputs in force, in a sync that it made already.
