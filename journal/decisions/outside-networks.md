# Neighbours outside the pool

A tie to a non-member counted as open. Yet in RTS-GMLC 16 to 43% of a transfer between two areas flows through the third (a figure from
the earlier prototype), so a pool of two of them would have loaded its lines wrongly. The cure had to add no kind of party, give no member a new
hold on the others, and work with N-1. Only the last of these options was built; the others lost on argument.

| option | why not |
| --- | --- |
| An agent with no vote | A new kind of party in every quorum, absence and blame rule. And somebody holds its key. |
| A region that is always absent, with its stand-in in the roster | Its schedule could change only by amendment, or by a new vote in each interval. |
| One member hosts the whole network | That member could inject at everyone's border, and its absence would freeze the schedule for all. |
| The outside's buses are dealt out among the members, unreduced | Simple, and the outside's own contingencies come free. But its whole load could be shed at the shortage price: in RTS-GMLC about a third of any shortage would be put on a region that takes no orders. To make that load firm would let one member make an interval infeasible. |
| A Ward equivalent on the members' own boundary buses | The real ties vanish into it, and with them their ratings and contingencies. |
| **A Ward equivalent on the far ends of the ties,** each held by a member that is tied to it | Chosen. |

To the protocol, a gateway is a bus of its member and an equivalent branch is a line or a tie. No message changed, and one rule was added: a branch
numbered from 2,000,000,000 is no contingency, and a report that opens or rates such a tie is invalid. A flag would have needed a place in every
format and verifier. The number is already in the roster, under both ends' signatures.

A member that lies about its share of the schedule lies about a load at its own bus, and pays that bus's price, as it always could.
So the agents need not agree on the schedule, and none can stop the pool by disagreeing. An absent member's gateways are held with the rest of it.
Format 4 adds [a ruling on their figures](rulings-on-the-outside.md).

## Measured

RTS-GMLC ran on real processes for 24 intervals with area 3 outside, all contingencies on, and a schedule that went from −183 to −731 MW.
Every interval was saved, the warm ones in 2 or 3 rounds. A separate power flow of the whole grid, with each of the pool's 81 branches lost in turn, found
the 27 binding pairs within 0.00002 MW of their ratings, and no limit exceeded by more. On 200 random grids with one or two regions outside, the flows are
those of the whole grid within a watt, before and after each outage. To cut a region from ACTIVSg10k with 14 of its 16 areas outside takes 0.15 s.

We guessed that an export of 0 would do as a default. RTS-GMLC's area 3 cannot reach it in those intervals, nor can ACTIVSg2000's area 1.
The default is now the nearest export that the units allow.

## What it costs

- The equivalent of *k* gateways has up to *k*(*k* − 1)/2 branches, and makes neighbours of members that were none.
- A gateway's share of the export can be shed. Up to format 3, [so could the loop flow](../bugs/network/shortage-put-on-a-loop-flow.md).
- A member that holds a gateway is at the far end of any other member's tie to it, and may open or derate that tie as any far end may.
- An undispatched member takes its gateways with it, and so the paths through them. We missed that it [takes their loads too](../bugs/network/gateway-leaves.md). Such an interval is now refused.
- Losses of the outside's own lines are not contingencies.

## The details, in format 3

- **Equivalent branches,** numbered from 2,000,000,000, join the gateways. They are always in service, have no rating and are no contingencies.
  Both ends enrol each, so the members need the same model of the outside network, and `pool assemble` names a tie on which they differ. Each enrolment also has a digest of the loads and shares of all the gateways, so
  no roster has two members whose models differ in the outside's loads or units. A region's file from before format 2 has no such digest: cut it again.
  An agent takes no part while its file has another digest than its enrolment, and does not start on a file whose gateways were edited by hand.

**The schedule** is the input `interchange`: each network's net export, by default as near to 0 as its units allow. Each member that holds a gateway
gives its agent the whole figure, and the agent takes its gateways' shares. A gateway's ordinary load is the rest: the loop flow that is there at no export.
A workload works that out for each interval from the outside's own rows. In a running pool it stays as the case had it, until the member gives
another load for that bus, such as its state estimator finds. A member pays for its gateways as for its own buses, and settles with the neighbour by itself.

Such a load holds only under its model, so a feed should leave the gateways out unless it has a figure of its own. When an amendment changes the model, the agent drops the loads of requests that only repeated the old figures.
If it holds any other load for a gateway, or `loads.csv` has one, the region sits out. [Discard its inputs](../../docs/procedures.md#changing-a-regions-equipment), have the feed read the new `region.json`, and send them again.

Each member signs its figure among its boundary values, for up to 256 networks. If two neighbours' figures are over 0.01 MW apart, [both operators are told](../../docs/runbook.md#tielineinterchangediffers) with that
dispatch. It is saved all the same: nobody in the pool can tell which figure is right, and a refusal would give each such member a veto.

**The gateways' loads add up only when they are all there,** so gateways that members share stay in every dispatch. An absent member's are held with it, at its share of the schedule that it last gave.
An [undispatched](../../docs/absence.md#undispatched-regions) member's have the loads that it enrolled, which are those at no export. An enrolment from before format 3 has none, and intervals are then refused while that member is undispatched and another is not.

No pool is founded without one of the members that an equivalent branch joins. Nor does an operator consent to one's leaving or changing its gateways, unless the others enrol again in the same amendment.
They cut their regions with the leaver among the `--outside` regions if its ties stay closed, or else with its buses isolated in the case.

A case is refused if part of an outside network has load or output, and reaches the pool only by open ties.
