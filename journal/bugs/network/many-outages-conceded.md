# One region's capacitor can have many of a neighbour's outages conceded

**How it showed.** [A review](../../reviews/attack-cures-and-speed.md) played the first attack that [the decision](../../decisions/magnified-outages.md#what-a-liar-might-try) had listed.
A region tunes a loop to a magnification of 900, which is allowed, and rates 4,001 lines of its own at 1 MW. All 20 listed outages of its neighbour, which has no capacitor, are then conceded.
Nobody is left out, and no replica lies. Without those ratings all 20 are checked.

**Cause.** The bound of 10 is on a factor that any region on the loop can raise, and the same region can supply the stall.
The dispatch counts the outages as unchecked, but its outputs and prices are those without their pairs.

**Its limits.** Some region on the loop must have enrolled a series capacitor, which consenters are shown. Without one, no factor exceeds 1. The test's grid was built for the attack, and we did not count what it reaches on a real one.

**Fix.** Still open. These were only reasoned.

| option | why not |
| --- | --- |
| Concede only above 1,000 | A row of lines stalls the solve at 20. |
| Concede only a few outages | A liar that is tuned and absent then has every interval refused. |
| First leave out the region whose lines are flooded | It is then held with those lines, if it had them saved earlier. And an honest region's lines can be the flooded ones. |
| Concede only the pairs on the flooded lines, and list them with no price | This looks like the cure, since the other lines would stay guarded. But every screening, audit and proof needs the new rule. |

**Test.** `TestOneRegionCannotLeaveManyOfAPlainNeighboursOutagesUnchecked` is expected to fail.
