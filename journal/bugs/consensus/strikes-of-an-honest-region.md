# A punctual region is left out for its strikes

**How it showed.** An honest agent restarted late in two intervals that were then refused. In the next it was punctual, and yet was left out: with one hostile agent, after a pause of the replicas, or merely because every job took 10 s or more.
Before [strikes](colluders-stop-the-pool.md), at aab13d31, each of those intervals was saved with it.

**Found by.** [A review](../../reviews/review-strikes-and-log.md).

**Cause.** Two strikes counted in any interval that lasted until its cutoff. And a new leader that kept a region out gave it a strike, so one strike became two with no second fault. Such a region also no longer made room for one that had failed.

**Fix.** Still open in part. Two strikes now count only once the agent itself, or two others, have held the interval up. A change of leader gives no strike. So no one party can have a punctual region left out.

This is what remains traded, for a day after a strike:

| the region has | it is left out at the cutoff if the interval was held up by |
| --- | --- |
| one strike | any three agents |
| two | any two, or itself, even by a restart that the patience allows |

Without strikes P28 holds there, but six colluders have every interval refused for good, which covers nobody. They do just what such a region does, so no rule tells them apart.

**Test.** `internal/lab/sim/strikes_test.go`, of which `TestAnAgentAndAFaultCannotHaveARegionLeftOutForItsStrikes` is expected to fail. `TestAChangeOfLeaderGivesNobodyAStrike` and `TestASuspectStillMakesRoomUnderTheNextLeader`.

**Cost.** By arithmetic, colluders of whom only one acts before the cutoff can put off the others' dropping by about 6 s. With a faulty leader's whole share after that, their refusals need not run out.
We did not build those colluders. The ones of `TestColludersRunOutOfRefusals` still run out, after 1 and 2 refusals.
