# An agent with an old folder confirmed inputs for an interval that it had sealed

**How it showed.** In a wall-clock pool, agents came back with folders copied just before an opening. Four times in 27 intervals, loads got 204 though the
dispatch had been sealed with others.

**Found by.** The review of 582b9f50.

**Cause.** Only the stored bid kept an interval shut, and an old folder lacks it. Until the agent had heard of the dispatch, it took the interval for one still
to open.

**Fix.** The agent takes no inputs for an interval that was open as it started, until that has an outcome, nor for any that has opened, until it has caught up.
The answer is 503. A pool that runs on demand has no clock, so its agents take none until they have caught up, and a request waits up to 20 s for that. If the
earlier seal is saved after the agent has opened the interval again, and before any round has used the new report, that now counts as a loss too ([and after that](bid-twice.md)). The run that
showed it now passes.

**Test.** `TestAnOldFolderTakesNoInputsForAnIntervalThatItMayHaveSealed`, `TestAnAgentWithAnOldFolderTakesNoInputsForASavedInterval`,
`TestAnOldFolderIsFoundEvenIfItHasOpenedTheSealedIntervalAgain` and `TestWhichIntervalsAnEarlierRunMayHaveSealed`.

**Cost.** Inputs that come late cannot join the interval in which their agent started. On demand, an agent that reaches no majority of the replicas takes no
inputs. One that has caught up must take them, or the interval would never open, so there it [puts off their confirmation](on-demand-bid-forgotten.md) if an earlier run may have bid.
