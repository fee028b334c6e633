# An island's last watts overloaded a line beside a capacitor

**Mended since,** by [the take-back](../../decisions/take-back.md): the watts are no longer published, and nothing is rounded. The rest of this entry is from before that.

**How it showed.** A region had a loop that magnified some thousands of times. The outside judge found one of its lines 0.013 or 0.022 MW over its rating, and nothing was listed. In another pool it was 0.011 MW, while a different region was absent.

**Found by.** A tester, on real processes.

**Cause.** An island may be out of balance by a few watts, so that its price is unique. Our checks take those watts up at the end of a tie, which is [our slack bus](../../../docs/model.md), and by that rule each of these dispatches was right.
The judge takes them up at the island's first bus. If that bus is on the loop, the watts are magnified on their way between the two.

**Fix.** Still open in the two corners that are described last. The central solve now checks [every kind of limit](imbalance-on-pairs-and-interfaces.md) with the first bus as the slack bus too, and leaves out the capacitor's owner if one is passed by 0.01 MW.
A region whose lines magnify what is put in at its own first bus signs no ordinary round, so the interval ends in that solve.

An absence widens the imbalance to 25 W, and a long chain of them to 500 W. The check counts that for the regions that are present. Nobody can leave out a region that is held, so it always counts at least 10 W.
Of 796 tuned grids in which a region was then held, 40 had a line over. In a new draw of 173, two do.

We also made an absence's imbalance 5.3 W, which left one of 768. That [set the shortage price on islands that were joined](joined-islands-a-few-watts-short.md), with no capacitor anywhere, and so we undid it.

Two corners are left. The first is a held region's line, if the imbalance has grown or changed sign since that region was present, or if the line has filled since. We tried the check with both signs. It mended one grid, left a region out of 63 more of 867, and still could not see a line that fills later.
The second is a power flow whose slack bus is neither ours nor the lowest-numbered, such as the judge's if a case's buses are out of order. We tried the check with every bus as the slack bus. Of 480 dispatches, 45 were wrong by some bus, and 19 of those by the first. That check left none wrong, but it left a region out of 56, most of which were right both by our rule and by the judge's.

Outputs that balanced exactly would mend both. But the imbalance is what makes an island's price unique, and agents can hold replicas that all lie only to a milliwatt in each region, so it cannot be much smaller.
So we tried publishing one unit a few watts from its schedule, which makes the outputs balance. The flows are then the same by every slack bus, but they are no longer those that were scheduled: the watts are magnified on their way to that unit.
We made that change to each dispatch of the tuned grids, with every unit in turn that was present and had room ([balanced.patch](../../decisions/island-balance/balanced.patch), against `2938dc1b`). These are the dispatches with a line over 0.01 MW beyond what was listed:

| | all present | first region held | last region held |
| --- | --- | --- | --- |
| dispatches | 939 | 936 | 913 |
| today, by our slack bus | 0 | 0 | 0 |
| today, by the lowest-numbered bus | 0 | 19 | 3 |
| today, by the worst bus | 50 | 165 | 175 |
| balanced by the first unit that has room, and so by every bus | 3 | 30 | 16 |
| balanced by the best such unit | 0 | 23 | 2 |
| dispatches in which no unit has room, and which stay as today | 0 | 202 | 92 |

That mends most of the second corner, but not the first. With the first region held, even the best unit spoils 22 dispatches that are right today, both by our slack bus and by the judge's, and puts a line as much as 0.19 MW over.
Those are then wrong by every power flow, and a held region's line is one that we cannot guard. With all present the best unit always serves, but only a central solve can tell which that is, and no agent could check the choice.
A region's published outputs would also differ from its stand-in by those watts. We did not build it into the protocol.

We also built [an imbalance in proportion to the island's size](joined-islands-a-few-watts-short.md). It cut the row for the lowest-numbered bus to 0, 1 and 0, and that for the worst bus to 15, 15 and 10. That entry says why it was not kept.

**Test.** `TestAnIslandsLastWattsOverloadNoLineBesideACapacitorIfItsFirstBusTakesThemUp`, `TestTheWattsThatAnAbsenceAddsToAnIslandsImbalanceOverloadNoLineBesideACapacitor` and `TestARegionIsNotDispatchedWithALineThatTheImbalanceWillOverloadOnceItIsHeld`.
`TestTheWattsThatAnAbsenceAddsOverloadNoLineOfTheHeldRegion`, `TestAnImbalanceThatChangesSignOverloadsNoLineOfAHeldRegion` and `TestAnIslandsLastWattsOverloadNoLineBesideACapacitorWhicheverBusTakesThemUp` are expected to fail.

**Cost.** The first check left a region out of 44 of 954 tuned grids, of which 37 had been wrong. The margin of 10 W leaves one out of 42 more of 812, of which 20 went wrong once a region was held. If that is a pool's first interval, it is refused. A region with such a line takes some twenty rounds, and its pool then discloses its data to the replicas.
While some region is absent, one whose lines magnify 400 times or more onto a full line may be left out too, which `TestARegionWithACapacitorIsDispatchedThoughAnotherIsAbsent` shows as an expected failure.
