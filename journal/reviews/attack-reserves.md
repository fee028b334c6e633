# An attack on reserves and the loss of a unit

Someone who wrote none of the market attacked these as an agent, as a leader and as all the replicas, in the simulator and the test pools. It began from [the earlier suspicions](attack-market.md#only-read).

## Found

| | who | what | cure | test |
| --- | --- | --- | --- | --- |
| 1 | all replicas | Hid all 300 MW of the fleet's flow on a tie. `checkFleet` allowed rounding by an angle's coarse part, which a fine part could cancel. A tie of 10⁻⁵ MW a radian gave 0.1 MW without that. | Fine parts are always there and checked. The allowance is gone. | `TestNoSizeOfTheFleetsAnglesHidesAFalsePickup` |
| 2 | an agent | Stated no capacity while its units ran, or some at a bus with no unit, or an award above it. The dispatch was saved with other pairs priced. | `checkCapacities` | `TestCapacitiesCannotContradictOutputsAwardsOrTheEnrolment` |
| 3 | a leader | Chose the next interval's price, by asking for a central solve. | [In part](../bugs/market/central-solve-leaves-other-watts.md) | `same_watts_test.go` |
| 4 | all replicas | Moved 5 of 20 MW between equal awards. The price of a room, even one made up, widened the take-back's tolerance. | It counts for $1 at most. | `TestARoomsPriceCannotHideAChoiceAmongEqualOffers` |
| 5 | an agent | Published an award that a central solve had not given it. | `OutputsAgree` compares them. | `TestARegionPublishesTheAwardsThatACentralSolveGaveIt` |
| 6 | an amendment | Held reserves outlasted renumbered zones and swapped products, or a product that was dropped and whose number was then reused. | The stand-in lapses. | `TestHeldReservesOutlastNoChangeOfWhatTheirNumbersMean` |
| 7 | an agent | With obligations of 100,000 MW, a central solve failed on a budget's pivot of exactly 0. | That price stays as it is. | `TestABudgetWhosePivotCancelsKeepsItsPrice` |
| 8 | an operator | An obligation for a mistyped zone was accepted, and dropped in silence. | It is turned away. | `TestAMistypedZoneOrProductIsTurnedAway` |
| 9 | nobody | A shortfall's alert named region 0, and had a price for a label that moved with the MW. | `TielineReserveShort`, at agents too | `alerts_test.yml` |

## Tried, and held

- **420 simulated agents** with wild entries, rooms, effects, obligations, capacities and disclosures, from 10⁻³⁰⁰ to 9 × 10⁸. Apart from 2, every interval was saved, and no honest party was named or left out.
- **20 agents** that hid a lost unit's output in its lead's take-back. Each was left out.
- **500 random markets** in which one region's capacities were 10⁷ MW, with a region absent.
- **760 pools against the judge,** by bids, ADMM and the central solve, and some 650 more by the first two. They had obligations from 1 W to 100,000 MW, free, dear and boundless offers, products that count toward each other, hard products,
  eight steps, fixed units and loads, telemetry, and the loss of every unit at once. One failed: beside a `pmax` of 10⁷ MW, survivors with 1 kW in all count as none, so two contingencies were skipped. That is left.

## Only read

These showed no fault: a priced requirement with no shadow price, the bounds on sums of awards, an absent region's place in the tallies, a unit's own price at a dead bus, the rules that readers and statements use after an amendment, and the proof for a hard requirement.

These are as documented. A `pmax` that is too high is its region's word, and so is an award's room in a pool that loses no unit. A present region's stored inputs follow a renumbering. Any one agent can have a pool with a hard product refuse every interval.

## Not examined

No pool of processes was attacked, nor the console. Findings 1, 4 and 5 were shown at the regions' and replicas' checks, and have no liar in the simulator.
