# Twins are no close call

**The problem.** A close call sends an interval to the central solve, which takes 55 to 157 s on ACTIVSg70k. That befell 1 of 8 intervals of ACTIVSg25k and 2 of 8 of ACTIVSg70k.

**What they were.** All three were one line under two outages in series, whose hashed relaxations fell 0.5, 1.5 and 0.05 mW apart. Of 471 unpriced limits within 20 W of full at 70,000 buses, 470 had the same flow as a priced twin.
Replaying their hashes gave a close call in 3% of intervals. With [steady relaxations](take-back.md), twin ratings that collide would do so for ever.

**The rule** (`coordinator/twins.go`). Relaxations are exact numbers, so nobody need measure which twin is tighter. It is no close call if their prices are in that order: the tightest at the cap, then one at any price, then the rest at none.
A leader can have the central solve by stalling, and that shared a price between twins within 0.05 mW. So it now moves twins 0.2 mW apart, and agrees with the bids.

| option | central solves in 8 intervals of ACTIVSg70k |
| --- | --- |
| measure the flows, as before | 2, in 63 and 77 s |
| **order twins by their relaxations** | 0; those intervals take 3.6 and 12.7 s, with prices within $0.000001 of the central solve's |
| count twins as no close call, in any order | 0, but a leader gets $20 for $90 |
| relaxations on a lattice, with a rung for the line and one for the outage | 6, since such sums tie exactly |
| draw the relaxations again | not built: replicas could choose the draw |

With the relaxations' range narrowed from 10 W to 20 mW, central solves fell from 53 to 6 in 600 intervals, and no leader moved a price. At 2 mW they fell from 682 to 155 in 2,000, no bus price moved, and 12 shadow prices did.
In the one that we read, the central solve still shared a price between parallel circuits.

**What remains.** Twins within 0.02 mW, or 0.1 mW beside large figures, still go to the central solve. We reckon that at 0.05 to 0.2% of intervals at 70,000 buses. Agents do not apply the order, so [replicas that all lie](../../SECURITY.md#what-no-check-of-figures-can-do) keep that choice.
