# Report entries that are any linear function of units and flows

**Designed, and not built.** Reserves, links, losses and the loss of a unit each need a limit on something other than flows. The plan was to give format 3 that shape at once.

## Why it is not built yet

An entry is only as good as its check. A monitored line's entry is checked three times: against the region's data by its agent, against the signed network by the witnesses, and against the stand-in by auditors.
All three know what the entry *means*, from the branch's number. A general entry has a meaning only once something defines it: a reserve zone in `pool.json`, a link, a loss point. None of those exists yet.

| option | verdict |
| --- | --- |
| Let a report carry its own weights | A region could make up an entry, and a leader a sum over it, and so move prices with a limit that nobody agreed to. |
| Add the field, and insist that it is empty | That is a stub. It saves nothing either: reports are free to change until format 3 is released, and no published document holds one outside a proof. |
| Invent a first use, such as units in an interface | It is a market rule that nobody asked for, and the judge cannot check it. |
| **Build it with its first real use** | Chosen. |

## The design

A report is a vector *y*: the boundary's injections, and then the local part of each monitored line's flow. A bid's shift factors say how it moves *y*. A `Sum` has `Parts{Region, Branch, Weight}`.

1. **An entry has a name, and never a definition.** Replace `Branch` in `Limit`, `Part` and `Meter` by `Entry{Kind, ID}`. The kinds are a flow, a unit's output, the awards that count towards a requirement, an island's share of losses, and a row of a unit's room.
   One function, `interior.Weights(data, network, entry)`, gives the weights on units and on lines. The roster bounds how many of each kind a region may have.
2. **Its value is affine in the boundary's angles,** as a line's is. `Terms` are the weighted sum of its lines' terms, and are empty for an entry on units alone. So `Report.At`, the auction and the take-back need no new arithmetic: to them it is one more row.
3. **A unit's price gains a term.** It answers to its bus's price less the sum of each entry's net shadow price times the unit's weight in it. `check.Inside` and `ExactInside` take that price in place of the bus's. A dispatch lists it where the two differ.
4. **Who checks what.** The agent works out each entry from its data. Witnesses and auditors work it out from the published outputs and the stand-in's flows, which is possible just if the weights are public.
   So an entry with private weights, such as a row of room, may only be in a sum of that one region, with a price that moves nobody else's figures.
5. **A sum's owner is found as an interface's is.** Each region that has a part must be shown the others' meters, and rebuilds the sum from the roster. A sum that the roster does not give is a miscomputation.
6. **A stand-in holds each entry's value,** since its units cannot move.

## Where the work is

When this was written, 20 files of `internal/power` used `Monitored` and 37 a `Meter`. Most take an entry for a line: they look it up in the network, bound its terms by the equivalent, or sum its rent.
`CheckPriceRange` and `checkPayment` are the two that are wrong, and not just narrow, once a unit has a price of its own. The central solve builds its rows from disclosed branches, and needs the same `Weights`.
Dense shift factors for rows of room would grow with the square of the units bid, so those rows need a short encoding of their own.

## What is next, after links

[Links](hvdc-links.md) did not need entries. None of the rest is built, and their inputs are refused: `market.json` by its unknown keys, `mpc.reserves` as a table, and their files by `csvfile.CheckNames`.

**The way that links took is the list of places to change.** `git log --grep 'HVDC links'` has the commits, and `hvdc` or `Link` finds each seam: `grid`, `schedule`, `inputs`, the roster and `bounds`, `Ratings`, `Slice`, `Boundary`, `Frozen`, `Listing`,
the central solve and its `splitFigures`, `rerun`'s stand-in, `explain`, `tables`, both Python verifiers and `check/`. Whatever both ends or all regions share is best bid by the leader, as `LinkBids` are. A shortfall's steps and `L` are of that kind.

**Several branches lost at once.** Today a three-winding transformer is still lost a winding at a time.

- A named pair must share its line's overload with the ordinary pairs. So it is a `PairSum` with more parts, and a `Case` outside the branches' numbers. `Sum.Code` allows a pair two parts, and `OwnPairs`, `Pricing.Give`, `SharedPairs`, `pricedLimits` and `RelaxationMW` all take it for one outage.
- Making each member's ends boundary buses would reduce a contingency to a change of the boundary's angles, which each region could check at its border as it does the take-back. But a RAW file brings a contingency for every transformer, and equivalents grow with the square of their buses.
  So use the members' `Terms` and `coupling` instead: with Φ what each member carries of 1 MW sent along another, the transfers that open them all are (I - Φ)⁻¹ times their flows.
- Nearly all contingencies, and every transformer, lie in one region. That region can screen its own lines, and decide which buses are idle. Others then need only one `contingency.Outage`: how the loss comes out at the boundary. That changes with the members' flows, where a single outage's only scales.
- A contingency across regions needs the idle buses of several. Gather those along the islands' trees, as `Supply` is.

**Reserves** need a unit that moves several entries. In `region`, a vector by bus becomes one by bus and then by entry, and `prices[u.BusIndex]` a short sum. ADMM's `slopes` are by bus too. `Under` narrows a unit's limits and drops its ramp rates, and rows of room need both kept.
