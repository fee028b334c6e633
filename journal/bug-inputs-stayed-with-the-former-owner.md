# A region bid equipment that it had taken over at the base case's figures

**How it showed.** Region 5 had said that a unit had tripped, and given a bus 50 MW more. An amendment then gave its equipment to region 4. The next dispatch was fresh, with that unit at 174 MW and the load missing.

**Found by.** A tester, on real processes, by following the runbook.

**Cause.** Inputs are private to the agent that was given them. The new owner took what was new in its file at that file's figures, and nothing asked for more.

**Fix.** The store says which buses and generators the file had at the last start. If the file has gained one that another region has ever enrolled, the inputs count as lost, and the region sits out until all its lists
are given again. That covers a merger, a split, and equipment that comes back to a former owner. A branch changes hands only with a bus.

The loss is found at the start on the new file, and not when the amendment arrives. Lists that a feed restated in between would have been for the old equipment.

**Test.** `TestEquipmentThatIsTakenOverIsNotBidAtItsFilesFigures`, `TestABusThatIsTakenOverIsNotBidAtItsFilesLoad` and `TestATakeoverIsFoundInAStoreThatDoesNotSayWhatTheRegionHad`.

**Cost.** The new owner is absent until it has sent its lists. An earlier program's store does not say what the file had, so a region that holds any equipment which another once had must send its lists once when it is upgraded.
The agent cannot know whether those lists have all that the former owner had said. The runbook says to ask.
