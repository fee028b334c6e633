# A very large stand-in was fetched again for every dispatch

**How it showed.** Ten regions were on lines of 1 Mbit/s, and one of 2,900 lines was down. A slow region restarted 12 s into the interval, which was then refused. Nobody lied.

**Found by.** The simulator, while we tested [very large regions on thin lines](very-large-region-on-a-thin-line.md).

**Cause.** The stand-in takes nearly 8 s on such a line. The restart drew a second dispatch, and every auditor fetched the same stand-in for that. Those copies held up the next leaders' rounds, and each new dispatch brought more.

**Fix.** An agent keeps a stand-in that has passed its check until the interval ends. Its later requests name the digest, and a replica then leaves the stand-in out of its reply.
Every audit still checks the stand-in against its own dispatch and the last saved one, so a kept copy vouches for nothing. A reply without a stand-in, to an agent that has none, is a spoiled one, and another replica is asked.
With the restart at 6, 9, 12 or 15 s, the interval is now saved within 38 s, with the slow region in it. An agent whose first draw missed the region still has to fetch it when a later one does not. A hostile agent can still have the interval refused.

**Test.** `TestAuditsOfAVeryLargeRegionOnThinLinesLeaveTimeForARestart` in `internal/lab/sim`, and `TestAStandInIsFetchedOnceButEachDispatchIsCheckedAgainstIt` in `internal/protocol/agent`.

**Cost.** In format 2 an audit request is 32 bytes longer, and its reply one. An agent holds the stand-ins that it has audited in memory for one interval.
