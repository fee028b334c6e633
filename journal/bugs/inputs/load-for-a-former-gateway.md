# A load for a former gateway shut its region out

**How it showed.** Members took over the network outside the pool. One sent its former gateway's load for the first interval, got 204, and was then told to discard all its inputs.

**Found by.** A test of amendments and upgrades, on real processes.

**Cause.** Every load that was held counted as given under the old model.

**Fix.** [Each input has a claim](../../decisions/claims.md), which names the model of its own interval.

**Test.** `TestALoadThatIsGivenForAFormerGatewayIsBid`.

**Cost.** None.
