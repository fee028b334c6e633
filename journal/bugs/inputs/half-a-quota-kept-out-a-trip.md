# With half of the quota used, a forecast kept out a trip

**How it showed.** One new forecast row had all the files rejected, and a unit that was off made 139 MW. A four-hour forecast of 225 buses would have got there in 17 days.

**Found by.** A test of the suspects from a reading of the code, on real processes.

**Cause.** All the history counted toward the half, and one far row made all the files a plan.

**Fix.** [Only what cannot give way counts](../../decisions/quota.md). Near rows and removals are always taken, and far rows wait. The last eighth is rationed, but not for a trip. An agent that can confirm nothing, or has sat out, is not ready.

**Test.** `TestAForecastForWhichThereIsNoRoomKeepsOutNoTripAndNoRemoval`, `TestTheLastOfTheQuotaIsKeptForTrips` and `TestAnAgentThatCannotConfirmOrThatSitsOutIsNotReady`.

**Cost.** A region that outgrows its quota has fewer days of history at the replicas.

**What was tried.** We had [the replicas keep all the past for its period](../../reviews/twenty-five/keep-all-the-past.patch). A feed of a fifth of the quota a day then had a write left unconfirmed within the week, and so did a region's next loads. Two tests that pass today failed so.
In the same patch far rows never wait, which gives them to a standby. But they then take the room that is kept for trips, and three tests of that failed. A bounded disk must drop either the old or the new.
