# After a lost disk an agent waited for lists that its region cannot have

**How it showed.** In a wall-clock pool under random faults, two regions lost their disks and were left out for good. Their feeds sent all that they had, but no
`interchange`, since the pool had no outside network.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** [The cure of another bug](../inputs/loads-alone-mend-a-loss.md) waited for every list. And a file restated only a list for which it had rows in force, so
an operator that used only files could never state an empty one.

**Fix.** The agent waits only for lists about things that its region has. A file that has changed restates its list, even with only its header. The missing
lists are named in the log, in `inputs.awaited`, in `inputs.problem` beside any problem with the files, and in a 412 to every request with `?after=`. Rows
removed from `loads.csv` make only the loads awaited. The run that showed it now passes.

**Test.** `TestAfterALossTheAgentWaitsOnlyForListsThatItsRegionCanHave`, `TestAnOperatorThatUsesOnlyFilesRestatesAnEmptyListWithItsHeader`,
`TestAFeedOfChangesIsToldWhichListsAreMissing` and `TestTrimmedLoadsDoNotMakeTheOtherListsAwaited`.

**Cost.** The agent's answer has one more field. `tieline status` asks only the replicas, so it shows the region as held, and not which lists it lacks.
