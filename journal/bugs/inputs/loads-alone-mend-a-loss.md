# Routine loads brought an agent back without its lost outages

**How it showed.** After a lost disk, the next loads ended the wait. The region was called fresh, without its confirmed outages, ratings and offers.

**Found by.** The review of 582b9f50.

**Cause.** By default the agent waited for the loads alone.

**Fix.** It waits for every list that carries over, and [that its region can have](../network/impossible-lists-awaited.md). `feeds` can name fewer, but the loads are
always among them.

**Test.** `TestRoutineLoadsDoNotBringAnAgentBackWithoutItsLostOutage`,
`TestAfterALossTheAgentWaitsOnlyForListsThatItsRegionCanHave` and `TestAnOperatorThatUsesOnlyFilesRestatesAnEmptyListWithItsHeader`.

**Cost.** After a loss an operator must send `[]` for each list that it does not use, or have set `feeds`. Its region is held until then.
