# An agent that pretended to audit had the interval refused

**How it showed.** A large region was down, one region was a second slow, and another was cut off. A hostile agent drew the rounds out, and then said of each
dispatch that it was auditing. The feasible interval was refused.

**Found by.** The review of 582b9f50.

**Cause.** The sum of the time limits counted 0.3 s for an audit's bytes. A large region's stand-in is given up to 7 s, and up to 11 s over three dispatches.

**Fix.** Once a large region is left out, the rounds are ended sooner by what that region's audits would take, as guessed from its lines and ties.

We first had every pool with a large region hurry sooner, so that the sum held whenever that region failed. That was worse than the bug. A large region has time for
its reports only until the pool hurries, so with no fault at all one of 2,900 lines on 1 Mbit/s was left out of an interval that had been saved in 17 s. The sum is
therefore still short, by up to 10 s, if the large region fails late. No run was refused for that, of 24 in which it failed between 10 and 49 s.
With [a second fault](false-auditor-and-two-faults.md), one was.

**Test.** `TestAgentThatPretendsToAuditALargeRegionDoesNotHaveTheIntervalRefused` and `TestLongAuditsFitTheDeadlineWheneverTheFaultStrikes`.
`TestAPoolHurriesSoonEnoughForTheAuditsOfAnAbsentRegion` has the arithmetic, and `TestPoolDoesNotHurryALargeRegionThatIsPresent` guards against our first try.

**Cost.** Without Westmark's largest region, the rounds end at 11.9 s and not 22.2, and the regions then disclose their data. A hostile large region can bring that about by staying away.
The regions [keep their second chances](absent-region-hurried-the-others.md) until 22.2 s, and the sum does not count what a hostile one could waste with those meanwhile.
