# A small pool's default deadline was too short for its time limits

**How it showed.** A pool of four, as the deployment guide founds it, had a hostile agent, a slow region and one restart. At the default 60 s its interval was
refused, for 12 of 18 times of the restart.

**Found by.** The review of 582b9f50.

**Cause.** Under ten agents no quorum may be had without the slow region, so an answer can take three allowed delays. The sum then needs 117 s. Founders were
only warned.

**Fix.** Still open for a pool that has a deadline of 60 s, since the sum cannot be made to fit that. We tried ending such a pool's rounds after 11.5 s and not 20, which is as soon as one bad leader allows.
The interval was still refused if the fault came after 36, 40 or 42 s, and the regions would have disclosed their data sooner, so we did not keep that.
Unless its founders name a deadline, a new pool gets the shortest at which the sum holds, and at least 60 s. A shorter `--deadline` or `--period` is
taken as their choice, and still draws the warning. We did not refuse those, because rehearsals and drills depend on them.

Lateness could instead count from one answer short of a quorum, so that an answer took two allowed delays. To see the most that this would give, we held the hostile agent to one second.
Of 36 runs with jobs of 0.2 s none was then refused, against 18. With jobs of 0.75 s it was 7, against 24. By arithmetic the sum would still not fit 60 s.
And in a pool of four, a liar's quick answer would start the clock of two honest regions. We did not build it.

**Test.** `TestANewPoolGetsADeadlineAtWhichItsLimitsAddUp`, and `TestSmallPoolAtItsDefaultDeadlineOutlastsAHostileAgentAFaultAndASlowRegion`, with twenty times of the fault.
`TestSmallPoolWithAHostileAgentAFaultAndASlowRegionSavesItsInterval` has 60 s, and is expected to fail.

**Cost.** Such a pool learns of a refusal after 111.5 s, and not 56. A calm interval is as fast as before. A pool that exists already, or that shrinks to under
ten, must amend its deadline.
