# With half of the quota used, a forecast kept out a trip

**How it showed.** One new forecast row had all the files rejected, and a unit that was off made 139 MW. A four-hour forecast of 225 buses would have got there in 17 days.

**Found by.** A test of the suspects from a reading of the code, on real processes.

**Cause.** All the history counted toward the half, and one far row made all the files a plan.

**Fix.** [Only what cannot give way counts](../../decisions/quota.md). Near rows and removals are always taken, and far rows wait. The last eighth is rationed, but not for a trip. An agent that can confirm nothing, or has sat out, is not ready.

**Test.** `TestAForecastForWhichThereIsNoRoomKeepsOutNoTripAndNoRemoval`, `TestTheLastOfTheQuotaIsKeptForTrips` and `TestAnAgentThatCannotConfirmOrThatSitsOutIsNotReady`.

**Cost.** A region that outgrows its quota has fewer days of history at the replicas.
