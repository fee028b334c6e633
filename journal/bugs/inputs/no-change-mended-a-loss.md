# Word that no load had changed passed for the loads that were lost

**How it showed.** An agent came back with an old folder, and waited for its loads. The feed sent `"loads": []`, as the API tells it to when none has changed. The region was then dispatched, as fresh, without a change of 20 MW that had been confirmed.

**Found by.** A tester of the core, on real processes.

**Cause.** Any list in a request without `?after=` counted as the whole of that list, an empty one too.

**Fix.** An empty list of loads restates nothing. The agent still takes one with any bus in it for the whole, since it cannot know which buses a feed covers. Our first cure let the empty list count five intervals later, once it had been pruned, as a second tester showed. So did a list that had been deleted after a restart.

**Test.** `TestLoadsThatSayNothingHasChangedMendNoLoss` and `TestWhatRestatesNothingDoesNotComeToCountOnceItIsPruned`, and `TestAnAgentComesBackFromAnEmptyDiskInAWorkloadThatGivesNoLoads` for the drill.

**Cost.** A region that runs on its base case's loads must repeat one of them after a loss. The drill now does so.
