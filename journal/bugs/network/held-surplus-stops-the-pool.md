# A held surplus that an amendment or a schedule changed had every interval refused

**How it showed.** A holder signed a surplus at its gateway, and went down. The other holder cut the schedule. No dispatch was then attested until the first came back.
The same befell a pool that turned its limits hard while a region was held with a surplus.

**Found by.** A random run of a real pool. No release has the bug.

**Cause.** A surplus counts in `load_payment`. The leader priced the outputs after the refit and the ruling, and auditors those of the last dispatch.

**Fix.** `Held.checkPrices` prices the same outputs as the leader.

**Tests.** `TestAnAuditorPassesAHeldSurplusThatWentWithItsSchedule` and `TestAHeldSurplusStopsNoPoolWhoseLimitsTurnHard`.

**Cost.** In the first dispatch after an amendment, an auditor refits a stand-in twice.
