# A region bid equipment that it had taken over at the base case's figures

**How it showed.** Region 5 had said that a unit had tripped, and given a bus 50 MW more. An amendment then gave its equipment to region 4. The next dispatch was fresh, with that unit at 174 MW and the load missing.

**Found by.** A tester, on real processes, by following the runbook.

**Cause.** Inputs are private to the agent that was given them. The new owner took what was new in its file at that file's figures, and nothing asked for more.

**Fix.** The store says which buses and generators the file had at the last start. If the file has gained one that another region has ever enrolled, the inputs count as lost, and the region sits out until all its lists
are given again. That covers a merger, a split, and equipment that comes back to a former owner. A branch changes hands only with a bus.

The loss is found at the start on the new file, and not when the amendment arrives. Lists that a feed restated in between would have been for the old equipment.

A second tester broke our first cure in three ways. A feed's usual whole lists ended the wait, so each new load and unit must now be named. A start on a file that was not yet enrolled kept the region out after the old file was back, so such a file leaves no mark on the disk. All lists are still awaited in that run, since the same tester then had an outage missed.
And an upgrade had every region that had ever gained a bus sit out, which stopped the pool. An earlier program's store is now taken to have had [what the dispatch in force covers](../keys/takeover-hidden-by-an-upgrade.md).
A third tester had a bus pass unnamed because its file's load was 0, or because it had come back with its old inputs. Every new bus must now be named, by a file or by a request for an interval after the last bid.

**Test.** `TestAUnitThatComesBackIsNotBidAtTheOfferThatItLeftWith`, `TestEquipmentThatIsTakenOverIsNotBidAtItsFilesFigures`, `TestABusThatIsTakenOverIsNotBidAtItsFilesLoad`, `TestATakeoverIsFoundInAStoreThatDoesNotSayWhatTheRegionHad`, `TestAStartOnAFileThatIsNotYetEnrolledCostsNothingOnceTheOldOneIsBack` and `TestAnUpgradeAsksNothingForEquipmentThatWasTakenOverBeforeIt`.

**Cost.** The new owner is absent until it has sent its lists. The agent cannot know whether those have all the outages, ratings and plans that the former owner had given. The runbook says so.
