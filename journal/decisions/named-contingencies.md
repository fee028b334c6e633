# Contingencies of several branches

**The problem.** A RAW file brings a contingency for each three-winding transformer, so there may be thousands. Which branches open depends on idle buses anywhere in the pool, and no agent has the whole network.

## Who works one out

| option | verdict |
| --- | --- |
| Make each member's ends boundary buses | Everything becomes public and simple. But a region with 500 transformers gains 2,000 boundary buses, and its equivalent grows with the square. |
| Tell each region how each contingency moves its boundary's angles | 2,000 contingencies by 50 buses is 800 kB for every agent in every interval. |
| A region screens its own, and the replicas those across regions | Two mechanisms, and even a region's own can cut off a neighbour. |
| **The replicas screen all, from each region's `Part`** | Chosen, and the only one built. They hold every wiring already. A region's step gains no search. Its note gains its idle buses, and the flows that its sheet leaves out. |

The price is that a pair inside a region is found by the replicas, so its lines are monitored a round later than a single outage's would be.

At the seal, a region is shown the contingencies in which it has a part, those that its priced pairs name, and those that the briefs' usual bound cannot rule out. The rest cost it about four bytes each.
A contingency in n regions is graded at n times its strongest part, so that each part can be ruled out alone.
[Lists by region](long-lists.md#the-docket) have since replaced those four bytes, and the fields `Entries` and `Shown` below.

**Breakers.** The parts are combined in doubles. A breaker of 10⁻⁸ p.u. leaves eight digits, which is enough. One that is 10¹⁰ times stiffer than the ways round it is counted as unchecked.
A single breaker's loss has fine parts throughout, and these could too.

**Windings.** Under `"all"`, each winding stays a contingency by itself as well, since `"all"` means every branch.

## Who checks each field

| field | checked by | the liar in `sim` |
| --- | --- | --- |
| `named_contingencies` | Everyone signs the roster. An amendment has a line for each one that changes. | none |
| `Note.Hidden`: idle buses, ratings | They are the region's word, like a load of 1 W. They cannot change in an interval (`check.Answer`), and must be its stand-in's (`checkHidden`). No idle bus may make or take power (`HidesBusyBus`). | `NamedCheats` |
| `Note.Hidden`: flows, take-back | Replicas, against the stand-in (`checkHidden`) | `NamedCheats` |
| `Frozen.Idle` | Likewise, or against the disclosure (`showsNamedAlike`) | `NamedCheats` |
| `Pair.Shares` | Witnesses, to the bit (`Vouch`), and the line's region or its auditors (`Audit.Steps`) | `Misnamers`, `NamedLies` |
| `Slice.Named`, `Boundary.Named` | Witnesses (`vouch`, `Repeats`), and the region or its auditors (`checkCount`) | `Misnamers`, `NamedCheats` |
| `Docket.Busy`, `Entries` | Each region its own (`begin`), and every entry that it is shown (`take`) | `NamedLies` |
| `Docket.Shown` | Its root (`openDocket`). Each region compares its own part to the bit (`take`). | `NamedLies`; each field in `TestNoRegionTakesAFalseDocketOfNamedContingencies` |

A leader that misstates a named pair loses its turn, but leaves no proof: evidence has room for two branches.

## What was measured

The judge passed 844 of 845 random pools of 5 to 10 buses in 1 to 4 regions, over four intervals each: 400 under bids, 100 under ADMM, 200 with breakers or capacitors, 100 with hard emergency ratings, and 45 drilled with a region cut off.
Named pairs bound in 1,024 of their dispatches. The one failure, seed 226, is the judge's. A radial line fits exactly there, and the judge finds our prices to be valid duals.
It then takes the rounding of a free link's row for a condition that makes them unique. A copy that zeroes entries under 10⁻¹² passes the dispatch.

`synth --market --seed 3 --switchings 2`, six intervals in `solve` on three shared cores, took 5.9 s of processor time, and 6.8 s with 300 named contingencies. The judge passed the latter. That is one run each.

## What a liar might try

- A region that calls a bus busy, to have a contingency skipped. A load of 1 W does the same, and the dispatch counts the skip.
- A region and all the replicas together can give it a false part, and so hide a neighbour's overload, as they can with a single outage.
- A capacitor that magnifies a named contingency on lines inside one region only. Only the ties decide that it is unchecked, even if the region is excused.
- A line with no room at all has its region shown every contingency, as it is every single outage.

## The details, in format 3

A named contingency follows these rules too.

- **Its branches open one by one, as listed.** One that is out is left aside. One whose opening would cut off only **idle** buses stays closed, since it carries nothing.
  A bus is idle if it has no load, no link in service at both ends and no unit that is on and survives. If an opening would part two other buses, the whole contingency is skipped.

- It is unchecked if what is left round one of its branches has a reactance over 100 p.u., or over 10¹⁰ times the branch's own, or if a capacitor would give a tie a factor over 1,000.
  So is one that opens a line of an unguarded region.
- A dispatch counts it under the first guarded region that owns one of its members in service, or else as unchecked under the first that does.
