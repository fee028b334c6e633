# One region's absence took away the others' second chances

**How it showed.** A large region was down, and the replicas were frozen for 6 s. A slow region's agent then restarted, and was left out. Before
[the cure for long audits](long-audits-not-in-the-sum.md) it stayed in.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** That cure made the whole pool hurry as early as 11.9 s, and a pool that hurries gives no region time to restart, to come back or to send a large report.
So a large region could take those from all the others by staying away.

**Fix.** Only the rounds end sooner. All else goes by the usual time, whoever is absent.

**Test.** `TestLongAuditsCostNoSlowRegionItsTimeToRestart` and `TestTheRoundsEndSoonerOnlyOnceALargeRegionIsLeftOut`.

**Cost.** A hostile agent has its second chances for up to 10 s after the rounds have ended, which the sum does not count. We played one that pretends to audit and
starts over up to six times, with and without a further fault, and with and without a claim that it has just started. All 28 such intervals were saved, the slowest in 47 s.
