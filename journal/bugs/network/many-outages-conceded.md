# One region's capacitor can have a neighbour's lines not held to conceded outages

**How it showed.** [A review](../../reviews/attack-cures-and-speed.md) played the first attack that [the decision](../../decisions/magnified-outages.md#what-a-liar-might-try) had listed.
A region tunes a loop to a magnification of 900, which is allowed, and rates 4,001 lines of its own at 1 MW. All 20 listed outages of its neighbour, which has no capacitor, were then conceded
on every line. Nobody is left out, and no replica lies. Without those ratings all 20 are checked.

**Cause.** The bound of 10 is on a factor that any region on the loop can raise, and the same region can supply the stall.

**What is cured.** Pairs are now let go [only where the flood is](../../decisions/magnified-outages.md#only-where-the-flood-is). In that attack the dispatch is the optimum with all the neighbour's pairs:
`TestARegionThatFloodsItsOwnLinesLeavesItsNeighboursGuarded`. The 20 still count as unchecked, since the liar's lines are not held to them.

**What is open.** The tuner can put the stall on the neighbour's lines instead, and that region is then flooded. The dispatch counts the outages as unchecked, but its outputs and prices are those without their pairs.
We played this with a row of 600 lines and a factor of 9,000. By reasoning, these also have an honest region flooded:

- A few lines are enough near a factor of 100,000, and so may be a tie that the tuner rates low. Every conceded outage is then let go there, and not only the one that stalled.
- Over 4,000 magnified pairs fall outside the first flooded region.
- A solve fails for the tuner's lines, while the neighbour's pairs have the greater sum of factors.

**Its limits.** Some region on the loop must have enrolled a series capacitor, which consenters are shown. Without one, no factor exceeds 1. The tests' grids were built for the attack, and we did not count what it reaches on a real one.

**Fix.** Still open. When honest lines' prices are too long to publish, no choice of pairs keeps them. These were only reasoned.

| option | why not |
| --- | --- |
| Concede only above 1,000 | A row of lines stalls the solve at 20. |
| Concede only a few outages | A liar that is tuned and absent then has every interval refused. As one more try before the others, it would narrow the first case above. |
| First leave out the region whose lines are flooded | It is then held with those lines, and may be honest. |
| List a flooded region's overloads with no price, as an unguarded one does | This is the next step. It tells the victim which lines are over, but every verifier needs the rule. |
| Divide a magnified pair's cap by its factor | It keeps every pair and shortens the prices, but changes the market's objective, and does nothing for a flood by number. |

**Test.** `TestOneRegionCannotHaveAPlainNeighboursLinesFlooded` is expected to fail.
