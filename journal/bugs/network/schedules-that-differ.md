# Members whose schedules differ get a dispatch that is right for neither (open)

**How it shows.** One holder of a gateway has a network export 10 MW, and another −10 MW. Each puts its share of its own figure on its gateways. The dispatch is saved and both are told, but its flows are those of no schedule.
The same happens if the schedule changes while a holder is absent.

**Found by.** A review of the known limits.

**Cause.** One quantity has several owners.

**What was weighed.** None of these was built.

| option | why not |
| --- | --- |
| Refuse the interval | Any one holder could stop the pool, and nobody can show which figure is false. |
| Leave out the holders that differ | They are then held at their share of an older schedule, which is the same mixture. |
| Everyone takes one holder's figure, or the median, in a round before the first | It costs every interval a round, and an absent holder's stand-in would have to follow a figure that it never signed. |
| One more bus in the equivalent, joined to each gateway by its share, at which one member gives the whole schedule | It is exact only with negative branches between the gateways, which the checks treat as series capacitors. That member's absence freezes the schedule for all. |

The third is the one to build.

**Test.** `TestMembersWhoseSchedulesDifferAreDispatchedOnOneOfThem` is expected to fail.
