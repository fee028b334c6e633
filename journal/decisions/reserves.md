# Reserves

[docs/model.md](../../docs/model.md#reserves) has the market. This entry says how it is solved and checked. It rests on [entries](general-entries.md).

## The choices

**An award is a unit** that injects nothing. So bids, the tilt, the take-back and the central solve apply as they are. It is tilted from 0, so an offer at $0 is not taken beyond need.
A generator with its awards is a **plant**, and is bid whole or not at all.

**A demand curve is one capped sum for each step.** Each asks for all but what the earlier steps let go. That needs no new kind of bid, and a shortfall is an overload.

**Rooms do not give way by watts,** as a generator's own limits do not. Their prices need not be unique, so they are not published, and no agent's check of the optimum uses them.
`Plant.Regret` instead tries every move of a MW, by dynamic programming. That is exact, since the rooms are nested.

**The auction keeps rooms out of its factor.** Each plant follows its own best response as the prices move (`clearing/plant.go`), and gives the factor one offer for each way in which it is free to move.

| six intervals of 9,000 buses and 1,500 generators under N-1, on three busy cores | seconds |
| --- | --- |
| no reserves | 2.7 |
| reserves, with up to 800 priced rooms as rows of the factor | 14.8 |
| **reserves, with plants** | 5.5 |
| the same, with every offer of reserve at $0 | 14.1 |

That is still over the 1.4 times that all the features together should cost. On `synth --market --reserves` the auction takes about as many steps as without, but each moves 400 plants, and the leader takes 5 s for twelve intervals against 1.9.
Listing 170 plants gave the same counted work, in more steps. So did turning to easier markets five times sooner or four times later, within 7%. Plants [now rest, and are watched](resting-plants.md).

**Requirements are added up along a fixed binary tree** of the regions, in the roster's order. Showing each agent every region's awards would grow with the square of the pool. The islands' trees would not do, since a zone may span islands.
The head has the requirements, so all agents seal the same prices.

**Held awards lapse** with their region's stand-in if an amendment drops a product or a zone, or changes what its number means.

## Who checks each signed field

| field | signed by | checked by | liar in `sim/reserves.go` |
| --- | --- | --- | --- |
| obligations, in reports, boundary values, outputs and the stand-in | agent | replicas: all alike, and as at the opening | `ReserveCheats` |
| entries and effects | agent | replicas: their shape, rooms only of its own generators, and at the end its awards | `ReserveCheats`, `EntryCheats` |
| awards, in outputs and the stand-in | agent | replicas: alike, and as counted. Readers: their sum | `ReserveCheats` |
| a requirement's sums, prices and shortfall | leader | witnesses: the market. Each agent: the rules and the tally | `Miscounters`, `CheapenedShortfall` |
| a room's sum and price | leader | witnesses: the market. Its agent: its own rooms | `Miscounters`, `NarrowedRooms`, `WidenedRooms` |
| a tally's own cover | leader | witnesses: bit for bit. Its agent, or its auditors | `OwnedAwards`, `PhantomHeldAward`, `LoweredHeldObligation` |
| its sum below, and the whole | leader | witnesses. Each agent its addition, and the first the whole | `PhantomAwards`, `LoweredObligation`, `UntalliedAwards` |
| the head's requirements | all | witnesses, each agent, and readers to a kilowatt | `Mispublishers`, `RaisedReservePrice` |
| a held region's awards | all | witnesses, auditors and readers: the digest of its outputs | `ChangedHeldAward` |

The referee judges each sealed dispatch by `gridtest.Reserves`, which shares no code with those checks.

## What a liar might try

- An agent that misstates its entries cannot then run as it bid, and forces a central solve. It could do that before.
- An agent that helps replicas which all lie can misadd its place in the tree. It could as well make up awards of its own. A reader's sum of the published awards catches the first.
- A plant's rooms are its region's word, and need not be nested. `plant.follow` gives up after four events for each member and room, so a hostile plant makes the auction fail and not hang. Nobody has searched for the costliest one.
- The pool's cap on offers does not apply to reserve. Its demand curves bound what that can cost, and nothing does for a hard product.
- A wrong head is refused, but is no proof against its leader. The same is so for wrong exchanges.

## The details, in format 3

Regulation shares the interval's ramp with energy, and slower reserve starts from the set point. An offer at $0 is tilted too, and so is not taken beyond need.
An absent region's awards count in full, since its generators answer to frequency and not to its agent.
