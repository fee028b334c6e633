# Report entries: limits on things other than flows

Reserves, marginal losses and the loss of a unit each need a limit on a linear function of a region's units. A report's **entries** are those functions: see `model/entry.go`. [Reserves](reserves.md) are the first use.

- A report lists each entry's name and its value at the report's base. A bid lists its **effects**: what each of its MW adds to the few entries that it moves.
- A `Sum` may have an entry as a part, and then adds that entry up over every region that states it. To the auction, the take-back, the witnesses and a proof it is one more row.
- **An entry is named, and never defined, by its report.** The sums follow from the names and the pool's rules, so nobody can make up a limit on others. The one private kind, a generator's room, holds only that generator.
- A unit has `Weights`, and answers to its `Worth`: its bus's price, and its weights at the entries' prices. The agent's checks and the central solve use the same weights, from the region's own data.
- A held region's entries are constants, which shift the row.

| option | verdict |
| --- | --- |
| More columns among the shift factors | A generator has up to 20 rooms, so a report would grow with the square of its bids. |
| Let a report carry its own weights | A region could make up a limit that nobody agreed to, and move prices with it. |
| **A list of entries, and short lists of effects** | Chosen. A pool that uses none pays a byte for each bid. |
| Entries in ADMM's slopes too | Not built. Bids end every interval, so ADMM need only come near. Its rounds clear energy alone, and the first round of bids brings the entries in. |

## What the next two uses need

Neither is built, and their inputs are refused.

**The loss of a unit** is a pair whose sum has the line's flow, and an entry for the unit's output with the weight `TRIP`. `Sum.Entry` must then return a weight that the sum carries, and `ValidateRanges` must allow that kind its branches.
The unit needs a `Coupling` without a `Plant`, and `checkResponse`, `exactResponse` and `TakeBackInside` its `Worth`. `checkRevenue` and `checkPayment` become wrong once it is paid its own price. Most of the work is in screening: those who pick up its output are in every region.

**Marginal losses** are a weighted sum of all the flows, so the entry also needs `Terms` on the boundary's angles, as a monitored line has, and every bid has an effect on it.
`L` is a bid of the leader's, as a link is. But it is taken at every bus, so each region must report a column of shift factors for its shares, and follow the update's `L` in its power flows.
The sum of the shares, and `L`'s own equation, can be added up along the tree that requirements use. `Prices`, `CheckPriceRange` and `checkPayment` need each line's extra shadow price.

## What is next, after links

[Links](hvdc-links.md) did not need entries. Inputs that are not built are refused: `market.json` by its unknown keys, and files by `csvfile.CheckNames`.

**The way that links took is the list of places to change.** `git log --grep 'HVDC links'` has the commits, and `hvdc` or `Link` finds each seam: `grid`, `schedule`, `inputs`, the roster and `bounds`, `Ratings`, `Slice`, `Boundary`, `Frozen`, `Listing`,
the central solve and its `splitFigures`, `rerun`'s stand-in, `explain`, `tables`, both Python verifiers and `check/`. Whatever both ends or all regions share is best bid by the leader, as `LinkBids` are. A shortfall's steps and `L` are of that kind.

**Several branches lost at once.** Today a three-winding transformer is still lost a winding at a time.

- A named pair must share its line's overload with the ordinary pairs. So it is a `PairSum` with more parts, and a `Case` outside the branches' numbers. `Sum.Code` allows a pair two parts, and `OwnPairs`, `Pricing.Give`, `SharedPairs`, `pricedLimits` and `RelaxationMW` all take it for one outage.
- Making each member's ends boundary buses would reduce a contingency to a change of the boundary's angles, which each region could check at its border as it does the take-back. But a RAW file brings a contingency for every transformer, and equivalents grow with the square of their buses.
  So use the members' `Terms` and `coupling` instead: with Φ what each member carries of 1 MW sent along another, the transfers that open them all are (I - Φ)⁻¹ times their flows.
- Nearly all contingencies, and every transformer, lie in one region. That region can screen its own lines, and decide which buses are idle. Others then need only one `contingency.Outage`: how the loss comes out at the boundary. That changes with the members' flows, where a single outage's only scales.
- A contingency across regions needs the idle buses of several. Gather those along the islands' trees, as `Supply` is.
