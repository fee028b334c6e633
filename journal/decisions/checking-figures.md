# Checking a region's figures against each other

The ranges below are format 3's. Format 4 [works inside prices, their parts and the loads' payment out again](../bugs/market/inside-prices-are-unchecked.md).

**The problem.** An audit showed that one agent, never named, could publish $5,000/MWh on a tie that did
not bind, double its outputs (561 MW out of balance), leave a stand-in that was 80 MW short, and have 11
honest neighbours called absent by opening its ties in the report that carried its result. We had written
these down as "an agent's word". But a report states most things twice, and nobody compared them.

**Four checks, by what a failure means.** Garbage counts as silence. A report that contradicts itself is a
proof. An answer that does not follow from its round puts the region out of the interval, without a
proof, since that would have to carry the round too. And the whole dispatch is checked at every border
before anyone signs it, which blames nobody. The last must never be the first to notice a region's lie,
or that region could veto each dispatch and stay hidden.

## Choices

**What a stand-in injects.** It used to hold the injections of the region's outputs, which may differ
from what the round scheduled by 1 W for each 20 generators. A check would have had to allow that, and an
island that holds an absent region may be out by only 25 W. So a region of 500 generators could have
left a stand-in that passed and made each later interval infeasible. Now the stand-in holds exactly what
was scheduled, which a witness works out again to 0.1 W. The gap to the outputs is the region's own
business. For the same reason its guards must hold to 200 W, less than the 250 W by which they later
give way; the 300 W of the final check would have been too much.

**How an honest agent stays innocent.** We could not prove that every result meets every tolerance for
every slice, and a lying leader chooses the slice. So the region runs the replicas' checks on itself, with
nine tenths of each tolerance, and says that it has not settled if they fail. A gap alone is not
enough: with angles of 10¹⁵, rounding exceeds any tolerance, and a processor that fuses multiplications
could disagree with one that does not. The three sums that can cancel are now written so that Go may not
fuse them. That rests on the language's specification; we have not run two kinds of processor together.

**After a central solve** there is no report that scheduled anything, so the schedule itself carries the
injections. The region has disclosed its data, and replicas work out its whole result again.

**What is enrolled.** Revenue needs each generator's bus. The bounds on inner prices fail with a series
capacitor, and the sum of payments with a phase shifter. Had the report said whether there is one, a liar
would always say yes, so the territory says it, and changing it takes an amendment.

**Guards that are tight all round** cannot be told from a region whose lines are really full. We thought of
requiring that a tight guard be a line that the region watches, and dropped it: a liar would list the line.
The checks ensure only that the last dispatch stays feasible. SECURITY.md says so.

## Measured

| test | results shown | failed a replica's check | withdrawn by the region itself |
| --- | --- | --- | --- |
| 5,000 random grids and 5,000 with breakers, with late and absent regions; 1,250 solved centrally | 304,013 | 0 | 0 |
| the ten public workloads, likewise | 64,185 | 0 | 0 |
| 150 random grids, with the last slice altered by 10⁻¹⁵ to 10¹⁵ | 7,240 | 0 | 143 |

`TIELINE_WORKLOADS=folder go test ./internal/power/coordinator -run Alarm -v` repeats the first two. The check of a whole
dispatch takes 0.7 ms for a ring of 400 regions and 8,000 buses, on six cores of a shared machine. The work
for each report is done on its link's goroutine, and remembered.

**What this does not mend.** The audit's false stand-in comes in the pool's very first interval. The liar is
now named at once, but then there is no dispatch to hold its region at, and intervals are refused.

## What each figure is held to

A region whose own report contradicts itself is named and barred. One whose answer does not follow from its round is left out of that interval.

| figure | what it is held to | what is left to the agent |
| --- | --- | --- |
| boundary prices, angles and injections; shadow prices; what it owes its neighbours | they follow exactly from the update and its report | nothing |
| outputs, load, shortages and surpluses | they balance those injections, to 1 W a generator; a shortage or surplus needs the pool's price at its bus | how each total divides; it can raise its load together with its outputs or its shortage |
| awards and obligations | the awards add up to what the update took for each requirement; the obligations are those that it opened with | which of its generators has them, and whether those have the room |
| overloads | they are exactly the update's | nothing for a tie or an interface, whose other regions see what it lists. It can hide a line's overload, or make one up |
| prices inside, less any loss parts | they lie within the range of its boundary's, widened by its lines' shadow prices | where in that range; anything, if it has enrolled a series capacitor |
| with losses, the parts of those prices | `energy` is the island's; `loss` lies within the range of its boundary's, widened by the loss factors that it stated before it saw a price; unless it has a phase shifter, they add up to its losses | the same |
| generators' revenue | it is the outputs at their buses' prices | nothing more |
| loads' payment | it follows from that revenue, its injections and its lines' rent, to about $1/h | anything, if it has enrolled a phase shifter |
| cost, ramp rates, telemetry, and how fresh its inputs are | only that the inputs' date is not in the future | all of it |
| its reduced network, and its lines' limits | they stay the same until it restarts; no negative reactance unless enrolled | the rest |
| with contingencies: its sheet, its idle buses, its lines' flows and `RATE_C`, and its own pairs | its sheet is the same throughout an incarnation; they agree with its stand-in and outputs, and with its report on every line that it monitored; a link under 0.1 MW a radian joins nothing | the rest. It alone screens its lines against one another. A false reactance can hide a neighbour's overload. That or a false flow can also make the loss of that line a limit on its neighbours' lines, which costs up to `contingency_price_cap` a MW. Enough of them force a central solve, and cost [about 10 s](pairs.md) |
| the load at its gateways to [a network outside the pool](../../docs/model.md#neighbours-outside-the-pool) | it pays for that as for its own, and cannot open or rate an equivalent tie | all else |
| if a unit may be lost: each bus's capacity, and its units' own prices | the capacities stay the same through an interval, are at its units' buses, and cover their outputs and upward awards; each such unit is lost at its enrolled bus with its published output, and its price follows from its bus's | its capacities, which decide how much of any region's lost unit it picks up |
| its stand-in | it agrees with its report, allows the dispatch that it was left by, and [stays solvable](../../internal/power/model/gain.go) | the room that it leaves on other lines |
