# An agent did not log that its disk had refused inputs

**How it showed.** `TestAFullDiskHitsOnlyItsTargetAndOnlyForItsInterval` failed once, on one core. The disk had filled just before an interval's inputs came, and the agent's log told of no failed write.

**Found by.** A developer, from that test's record.

**Cause.** The test was right. A failed write of inputs was told only to the caller, as a 503. The agent then had nothing to bid, so it made no other write that could fail.

**Fix.** The agent logs such a write, and counts it in `tieline_disk_errors_total`. The drill's test is unchanged.

**Test.** `TestAnAgentTellsOfInputsThatItsDiskDidNotTake`.

**Cost.** None.
