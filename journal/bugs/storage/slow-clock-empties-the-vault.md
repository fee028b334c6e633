# A replica that started on a slow clock deleted the vaults' past

**How it showed.** Each replica in turn started 40 days behind, and was set right a second later. An agent then lost its disk, and with it 22 of 31 bids that were a minute old.

**Found by.** A test of the core under faults, at 55123b86.

**Cause.** A milestone took the replica's time, and moved all earlier ones back to that. They looked a period old once the clock was right.

**Fix.** A milestone is dated no earlier than the newest entry. Counting the replica's running time would need no clock, but would have to be stored as it passes.

**Test.** `TestAWrongClockAtEachReplicaInTurnCostsNoEntry`.

**Cost.** An agent whose clock is ahead has its own past kept longer, within its quota.
