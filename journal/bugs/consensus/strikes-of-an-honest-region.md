# A punctual region is left out for its strikes

**How it showed.** An honest agent restarted late in two intervals that were then refused. In the next it was punctual, and yet was left out: with one hostile agent, after a pause of the replicas, or merely because every job took 10 s or more.
Before [strikes](colluders-stop-the-pool.md), at aab13d31, each of those intervals was saved with it.

**Found by.** [A review](../../reviews/review-strikes-and-log.md).

**Cause.** Two strikes counted in any interval that lasted until its cutoff. And a new leader that kept a region out gave it a strike, so one strike became two with no second fault. Such a region also no longer made room for one that had failed.

**Fix.** Still open in part. Two strikes now count only once the agent itself, or two others, have held the interval up. A change of leader gives no strike. So no one party can have a punctual region left out.

Two others were then still enough, such as one hostile agent and one fault. But dropping a punctual agent helps only against a third colluder, and an interval that a third one holds up has overrun the sum.
So two others now suffice only if a strike came of such an interval. That gives each colluder at most one more refusal, and a pool that never overruns leaves no punctual region out.

We did not delete that case altogether. The third colluder would then always spoil one more dispatch, which by arithmetic takes 4 s, and an earlier cutoff would give honest agents more strikes.

This is what remains traded, for a day after a strike:

| the region has | it is left out at the cutoff if the interval was held up by |
| --- | --- |
| one strike | any three agents |
| two | any three, or itself, even by a restart that the patience allows |
| two, and three agents held up the interval of either | any two, or itself |

Without strikes P28 holds there, but six colluders have every interval refused for good, which covers nobody. They do just what such a region does, so no rule tells them apart.
The [five attempts](colluders-stop-the-pool.md) on the colluders are the tries at this too: a pool that refused no interval would need no strikes.

**Test.** `internal/lab/sim/strikes_test.go`, of which `TestThreeAgentsCannotHaveARegionLeftOutForItsStrikes` is expected to fail. `TestAChangeOfLeaderGivesNobodyAStrike` and `TestASuspectStillMakesRoomUnderTheNextLeader`.

**Cost.** By arithmetic, colluders of whom only one acts before the cutoff can put off the others' dropping by about 6 s. With a faulty leader's whole share after that, their refusals need not run out.
We did not build those colluders. The ones of `TestColludersRunOutOfRefusals` still run out, after 1 and 2 refusals.
