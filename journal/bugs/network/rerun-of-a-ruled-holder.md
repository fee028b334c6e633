# An interval cannot be rerun if a holder of two outside networks is held on other schedules than it bid (open)

**How it shows.** A holder's feed misses a new schedule, so it is dispatched on the median. Then its agent goes down. `solve` says that such an interval cannot be rerun.
By reading, a ruling on a link to the outside gives a rerun that differs, with no such message.

**Found by.** A test of reruns on a real pool.

**Cause.** No ledger keeps the ruling. The region's load gives it away for one network, but is one equation for two.

**What was tried.** Only the message, in the place of a rerun that was 90 MW off. A cure needs the ruling in the ledger, or every holder's export of that earlier interval.

**Test.** `TestAHolderOfTwoOutsideNetworksIsGivenTheSchedulesThatItWasDispatchedOn` is expected to fail.
