# A leap of the clocks

## The problem

Three seconds of wrong time stopped a pool for a day. With the clocks of all three replicas a day ahead, they signed one refusal
for the 1,328 intervals of the coming day, and a refusal is final. If the agents' clocks leapt too, the pool also saved a dispatch
for tomorrow on today's inputs. One bad time source that the sites share is enough. We had written that "clocks are not trusted for
safety", and had not counted using up the future as unsafe.

A pool that has really been down for a day must do the very same thing, at once. So the rule has to tell a leap from an outage.

## The options

We chose among these by working through the cases below, and built only the last.

| rule | why not |
| --- | --- |
| Believe a step once it has lasted some minutes. | A bad time source can last for hours, and then the harm is the same. It also adds a timer. |
| Let the party's time gain on the monotonic clock at a limited rate. | At 1%, an hour of wrong time still moves the pool 36 s, and a true correction of 30 s takes 50 minutes. |
| Believe any step that lands between intervals. | A step back and its return, either side of an opening, leave the whole pool behind for that interval. |
| The replicas alone refuse only what they have seen pass. | A replica that was away over one deadline then blocks every later refusal until a quorum of agents is back. |
| **Take the earlier of the system's time and the party's own reckoning, and move the reckoning forward only within the newest outcome's period.** | |

The two directions are not alike. A clock that is behind signs nothing that it should not, and costs time only while it is wrong,
so a step back is followed at once. A step forward is taken only if the system's clock then shows
the period of the party's newest outcome. Such a step opens no interval and ends none. The rule is `pool.Clock`, outside both state machines.

## What that left

**A start on a wrong clock.** The monotonic clock says nothing about the time before a start. Our first version had only the rule above,
and `TestReplicasThatStartTomorrowRefuseNoFuture` refused 4,319 intervals. So each agent's `Standing` now shows its clock, and a replica
signs no refusal for time while more agents than can be dishonest say that the interval has not opened. If too few agents are up to say,
it waits a second for them and goes by its own clock.

**A clock that is behind, and then mended.** Its reckoning is then the wrong one. We first corrected the reckoning only when an outcome came, and
both ways. One seed in 30,000 (`MixedFaults` 2101498) set an agent's clock back by 2 s for the 170 ms in which its outcome came. The agent kept that
error, and was left out of the next interval. So a step forward is now taken at any time within the period, and a step back moves the reckoning no further
than that outcome's deadline. A reckoning that lies before the newest outcome is plainly wrong, and is dropped.

Seed 11014975 restarted every agent on a clock that was 23 s behind, and mended those after the opening. The pool stood still for 23 s. So until an outcome has borne
its reckoning out, a party also takes a step into the next interval's time, short of its deadline.

**Two things cannot be had.** If all the replicas and most agents *start* on the same wrong clock, nothing tells that from an outage. And if
many start after an outage on clocks that show the time at which it began, and those are then mended, they stay on the old time until they are restarted.
We prefer that to believing a lasting step, since a restart undoes it and nothing undoes a refusal. Each party says so in its log and in
`tieline_clock_leap_seconds`, and the systemd units start only after the time has been set.

**A quorum of agents that are ahead.** A step of 11 s stays within the period, so it is believed. In two of 100,000 seeds most agents took such a step, opened
early, and had those with right clocks left out. Now nobody is late while both its own clock and the replica's say that the interval has not opened. The price is that
a quorum which is more than a deadline ahead gets the interval refused, where it used to get an early dispatch without the others.

A lasting step is now believed after all: see [a suspended pool](suspension.md).
