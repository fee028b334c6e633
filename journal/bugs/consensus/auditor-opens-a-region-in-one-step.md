# An auditor opens a large absent region in one step

**How it showed.** We suspected that auditors on slow cores fall silent, and timed an audit's parts outside the agent. These are seconds of processor time for a region of 15,000 buses in ACTIVSg70k under N-1, on a shared machine.

| | among 40 regions | 130 | 333 |
| --- | --- | --- | --- |
| making its sheet, in four steps | 0.3 | | |
| `OpenHeld`: the stand-in, and measuring it against the skeleton | 0.25 | 0.4 | 0.8 |
| `OpenHeld`: the brief | 0.08 | | |
| its balance and prices | 0.06 | | |
| its outages, in five steps | 1.1 | | |

The middle three rows share a step with the ends of the other two. That is about 0.75 s among 40 regions, and over 1.2 s among 333. An agent is left out after 5 s of silence, so this takes a single core that is four to seven times slower. We have not played that.

**Found by.** A review of [the loss of a site](../../decisions/lost-site.md).

**Cause.** `OpenHeld` makes a solve on the skeleton for every 32 branches, and was charged to no step's budget. An agent sends nothing during a step. An unguarded region's second measuring had the same flaw.

**Fix.** Both now measure as many batches of branches as the budget pays for, and the brief is opened only in a step that has some left. We have not timed the parts again.
That keeps a slow auditor heard. Its time is still `AuditTime`, which allows for the audit's bytes at 1 Mbit/s. One too slow for that is [short of processors](overloaded-pool-saves-nothing.md).

**Test.** `TestAnAuditorOpensALargeRegionInSeveralSteps`. It goes by the budget, and reads no clock.
