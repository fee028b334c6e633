# Marginal losses

[The model](../../docs/model.md#losses) is one equation for each island, over every flow in it. No agent sees more than its own part.

**A region states a tangent for each of its pieces:** a weight, an [entry](general-entries.md) with terms, and the slope and weight of its end of each tie. It also states an **intake**, the shift factors of its buses' shares.
**The leader bids for the losses** as it does for a link, with a tilt of 1.3e-9 $/MWh a MW so that it has no choice. That passes a cent only if an absurd load makes them 10⁷ MW. That is one more bid and one more row for each island.
**The sums go along the island's tree,** which the agents already check. So do the mean price and the mean loss part, which fix `energy` and the level of the loss parts.

| option | verdict |
| --- | --- |
| The entry as a made-up monitored line | Its shift factors are not those of any edge, so a report could no longer be placed in its mesh. |
| A bid for each piece's share, with rows to keep them in proportion | 400 regions would add 400 rows that always bind, where about 80 limits do now. |
| The requirements' binary tree | A region can be in several islands, so every agent would carry a sum for each island in the pool. |
| In the central solve, an offer and a limit | Both touch every bus, which fills the factor. One node at the end of the order costs a row. |

The barrier holds the losses where they are, as it does a link, and the auction then moves them. ADMM's slopes have no effects on entries, so its rounds price only the losses of the boundary's angles, and the bids that end each interval add the rest.

In one process on three busy cores, losses took twelve intervals of 9,000 buses from 6.3 s to 7.1. With reserves too, four of 70,000 went from 25 s to 37. Each is one run of `synth --market`, in 400 regions.

## Who checks each signed field

| field | signed by | checked by | liar in `sim/losses.go` |
| --- | --- | --- | --- |
| weights, terms, factors and tie slopes | agent | replicas: their ranges, and alike in every report and the result | `LossCheats` |
| intakes | agent | replicas: each takes 1 MW from its own piece, and never changes | `LossCheats`, `TangentCheats` |
| its entry and effects | agent | nobody. False ones cannot be run, and force a central solve | `TangentCheats` |
| `loss_mw`, and the parts of its prices | agent | replicas: as it was told at the boundary, and within its factors inside. Readers: their sum, and each island's energy along the ties | `LossCheats` |
| the cap, and an island's weight, losses and price | leader | witnesses: the market. Neighbours: alike. The root's agent: the equations | `Mislosers`, `UnsummedLosses`, `UnsummedMean`, `LoweredLossCap` |
| a region's open ties | leader | witnesses: the network. Its agent: their places in the islands | `Mislosers`, `CountedOpenTie`, `DroppedClosedTie` |
| a piece's own tally | leader | witnesses: bit for bit. Its agent: its own flows and prices | `PhantomLosses`, `HeavierWeight`, `SkewedMean` |
| its sum below | leader | witnesses. Each agent: its addition | `UntoldLosses`, `SteeperTies` |
| the boundary's loss parts | leader | witnesses. Each agent: its buses' equations | `BentParts`, `ShiftedParts` |
| the published `losses` | all | witnesses, and the root's agent | `UnlistedLosses` |
| a held region's losses and parts | all | witnesses and auditors | `ChangedHeldLosses`, `ChangedHeldParts` |

The referee judges each sealed dispatch by `gridtest.Losses`, which shares no code with those checks.

## What a liar might try

- Resistances are private, so nobody compares the two ends of a tie. An agent may state any slope up to 10, and so any losses up to the price cap. The others' buses take most of them. Enrolling each tie's resistance would not stop it, since its own lines serve as well.

## The loss parts inside a region

The bound on inside prices is on each less its loss part, so a free part [hid any price](../reviews/attack-market.md#found). For each $/MWh of energy, a part is a mean of its boundary's, less its bus's factor.

| option | cost | verdict |
| --- | --- | --- |
| Each tangent has its least and greatest factor, from the opening report on | 16 bytes a tangent, and no solve | Kept. It replaced the pass that checked `energy`. |
| Each line's slope is signed, and replicas work the parts out | by our count 0.7 MB an interval at 70,000 buses, and a solve for each region | Not built. Some slopes give any parts that differ by under 20 across each line, so a liar who plans ahead passes this too. |
| The parts, times the buses' injections, must give the region's losses | a solve for each result, and no bytes | Kept too. A second false part makes the sum right, but then some slopes give all those parts, that sum and the tangent's terms. So signed slopes would only make the liar choose before it sees a price. |

So an agent that has seen the prices can move an inside one only within its true range. One that opens with false factors is believed up to what valid points could give, which is 20 for each inside bus: in a large region, any price.
That is the limit on false resistances, above. Only enrolling every line's resistance, and bounding its point, would lift it. A series capacitor voids both checks. A phase shifter voids the sum, since slopes round its loop can add anything to that.

## The details, in format 3

The losses are an equation, so a negative price cannot make the grid waste power. They give way at `loss_price_cap` because an island that goes dark could not otherwise balance.
Both ends of a tie count 0 if it is open at either.
