# Only one end of a tie held it to its emergency rating

**How it showed.** A region rated twin ties at 100 MW, and passed a dispatch that put 300 MW on one after the loss of the other. It took most replicas, and the agent at the ties' other end.

**Found by.** The review of 582b9f50.

**Cause.** Only the region of a tie's From end audited its pairs.

**Fix.** The To end audits them too, and proves those that are priced. Each end also sees that the skeleton has its neighbour's buses and ties, or the tie could be shown as open there.

**Test.** `TestTheFarEndOfATieAlsoHoldsItToItsEmergencyRating`.

**Cost.** Briefs grow by 2% on Westmark, and by 12% with 400 regions.
