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
