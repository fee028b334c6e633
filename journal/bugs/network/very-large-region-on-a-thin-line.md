# A very large region on a thin line is left out

**How it showed.** In the first interval of ten regions on 1 Mbit/s, with no fault, an honest region of 4,200 lines was left out after 29 s. One of 2,900 lines stays in
with bids, and is left out under ADMM. Westmark's largest has 1,525. By [earlier arithmetic](../../decisions/floods.md#long-audits), the audit of a stand-in of about 1 MB would not fit such a line either.
It only just does for the region of 2,900 lines, whose audit is put at 8.5 s. While that region is down, one hostile agent has the interval refused. So did a slow region that restarted, which [is fixed](stand-in-fetched-for-every-dispatch.md).

**Found by.** The review of 582b9f50.

**Cause.** Nothing ties a region's size to its line. It is given time for its lines and its large reports only until the pool hurries, because a hostile one could claim that time too.

**Fix.** Still open. The larger region's line is full for the whole interval: its reports take 12 s, and its lines' terms are still on their way at 27 s. We had the replicas work those terms out
from the data that it discloses once the pool hurries. That did not help, even with no witness asking for a copy: the terms that are already queued share the line, so the disclosure itself comes too late.
The agent would also have to withdraw them on every link, and a region somewhat larger would fail as before. We did not keep that change.
An auditor now fetches a stand-in only once. But a hostile agent can start over and say that it has lost its copy, just as an honest one would have.
The cure that holds at any size is to bound a region when it enrols, which needs the rates of the members' lines in the roster.

**Test.** `TestVeryLargeRegionOnAThinLineStaysIn` and `TestAuditsOfAVeryLargeRegionOnThinLinesLeaveTimeForAHostileAgent`, which are expected to fail.

**Cost.** None yet.
