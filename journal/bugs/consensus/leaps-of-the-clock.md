# A leap of the clock cannot be told from a suspension (open in part)

**How it showed.** In three ways:

- If every clock leaps ahead and stays so for a tenth of the leap, intervals are refused as far as the leap reaches.
- One agent whose clock leaps past the deadline is left out while that lasts.
- Most replicas and half the agents start an hour behind, and are set right five seconds later. The pool then saves nothing for six minutes. It needs no restart.

**Found by.** A reading of the journal and SECURITY.md against the promises.

**Cause.** A party [believes a leap](../../decisions/suspension.md) once it has lasted a tenth of its length, and an agent seals nothing that would be late if the leap were true.

**Fix.** An agent for which only a leap ends an interval opens it afresh, and signs no update. Its new report is a challenge, and a quorum's certificate is the answer: see `protocol/agent/deadline.go`.
It believes a leap beyond the deadline only as far as the replicas bear that out. Once an outcome has borne out its clock, the same holds beyond two patiences, or 10 s.
Before that it took any leap within the period of its newest outcome for a correction, and one of 65 s left it out.

A replica that started behind follows its corrected clock as far as over a third of the agents' clocks have come, where it needed a quorum's.
If fewer were right, a quorum is behind with it, and the pool goes on at that time.

**Still open.** A lasting leap of every clock gives each party the same readings and messages as a suspension, after which the pool must resume. So no rule cures both.
An agent believes a leap of up to 10 s by itself, and is then left out of an interval that needs its last 10 s.

**Test.** `TestAnAgentWhoseClockLeapsAheadStaysIn`, `TestAnAgentWhoseClockLeapsWithinOnePeriodStaysIn` and `TestAPoolThatStartsOnClocksThatAreBehindGoesOnOnceTheyAreRight`. `TestALastingLeapOfEveryClockUsesUpNoFuture` is expected to fail.
So is `TestAnAgentWhoseClockLeapsNineSecondsStaysInAnIntervalThatNeedsThem`, whose rounds begin with 8 s left. With no leap, that interval covers every region.

**Cost.** An agent in doubt does not count towards an update's quorum. If over a third of the agents start on a false time, and it reaches all the others before their first outcome, they believe it at once.
