# The loss of a unit

**The problem.** A pair must limit a unit's output as well as flows. That gives the unit a price that is not its bus's, and its pickup lies in every region of its island.

## How the output enters a pair

| option | verdict |
| --- | --- |
| A [report entry](general-entries.md) | The first plan, and not built. Pairs, the central solve, the take-back, three checks of a best response and two of payments would each need a case. ADMM has no entries. |
| **A lead: a line to a bus of the unit's own** | Chosen. No solver and no check of the optimum changed. The own price is a bus price, and the unit's output is metered, screened and held like any flow. |

The price is that a roster has two territories for a region, as enrolled and as `Modelled`. And a stand-in lapses when an amendment changes its region's leads, or brings the pool's first.
Shortage and surplus stay at the real bus, since they are not lost with the unit.

Leads are numbered from 2³², because a RAW file's generators use nine digits, and no range below 2³¹ is free.

## The pickup

| option | verdict |
| --- | --- |
| Each region states how its capacity comes out at its boundary and on each of its lines | As many numbers as its buses, from which the replicas could work out the same, and nobody could check that they fit its network. |
| A solve of the skeleton for each unit in each interval | Capacities change with the wind, so every agent would make them all at every seal. |
| Every region is shown all the capacities at the boundaries, and makes one solve for the whole fleet | Built first, in a8269ffb. Exact to the bit, but it sends each agent a number for every bus of the skeleton in every interval. |
| **The replicas make that solve, and each region checks that its own buses balance** | Chosen. An agent is shown its own angles and its neighbours'. Replicas that all lie gain a part in 10⁹ of the capacity at each bus. Each unit's own column lasts as long as the network. |

Every branch is screened against every such contingency, and every region is shown them all. So their members are bounded at 1,024, which is 0.7 GB in a replica of 88,000 branches.
[A later bound](long-lists.md#lost-units) ended that.

## Who checks each field

| field | checked by | the liar |
| --- | --- | --- |
| `gens` | Everyone signs the roster, and an amendment lists each change. | none |
| a lead in the wiring | Replicas: it is at the enrolled bus (`Whole`). Anyone who studies it: nothing else is at its end (`checkLeads`). | `TestAUnitIsLostOnlyAtItsEnrolledBus` |
| `Capacities`, in a note and a stand-in | They are the region's word, like `pmax`. Replicas: they never change in an interval, agree with each other and with any disclosure, and cover the outputs and awards. | `LostUnitCheats` |
| the unit's output, and whether it is on | Replicas: the stand-in has the published output (`Claim.checkLeads`). | `TestARegionGivesOneAccountOfAUnitThatMayBeLost` |
| `OwnPrices` | Its agent (`Inside`), or its auditors. Replicas: the bus's price less the lead's shadow price. Readers: just those units have one, and the revenue. | `LostUnitCheats` |
| a lead's share in a pair | Witnesses, to the bit, and the line's region or its auditors | `Misnamers`, `NamedLies` |
| `Docket.Fleet`, `Part.Pickups` | Each region the balance of its buses (`checkFleet`), which at an island's ground gives the total. Its pickups to the bit. | `LostUnitLies`, `TestNoRegionTakesAFalseDocketOfLostUnits` |

## What a liar might try

- A false `pmax` moves the pickup of every unit in its island, and so others' prices. One of 10⁹ MW takes nearly all of it.
- A region that calls a bus busy can have the loss of a unit with its transformer skipped. The dispatch counts that.
- A weak link that parts the skeleton makes the loss of a unit beside it unchecked, and the units beyond it pick up nothing.

## What was measured

The judge passed all of 2,000 random pools of 5 to 10 buses with every part of the market on, in `solve`. In 1,095 of them some unit's price was not its bus's.
That was with the first pickup. With the second, it passed 120 with breakers or capacitors.

These are processor seconds for nine intervals of `synth --market --seed 7 --regions 400` in `solve`. Each is one run on three cores of a crowded machine, where the same run varied by a tenth.

| | none | 100 named contingencies and 20 lost units | those, 10 links, reserves and losses |
| --- | --- | --- | --- |
| the first pickup | 9.8 | | 20.6 |
| the second | 10.2 | 15.1 | 21.5 |
| and each contingency's graph kept, and only regions with events searched | 8.8 | 11.2 | 20.0 |

So the second pickup saves bytes, and no time that shows. The whole market takes twice the processor time of none, against a target of 1.4 times the wall time. The largest part is the auction with [reserves](reserves.md).
