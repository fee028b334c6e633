# Checking a region's figures against each other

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
