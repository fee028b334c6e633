# Long lists of contingencies, and a switching in every interval

**The problem.** An interconnection has some 30,000 named contingencies and 3,000 that lose a unit, and switches something in nearly
every interval. Tieline refused that list. With the caps lifted, every brief had an entry for each contingency and every lost unit in full,
and each region checked each of its lines against each unit.

[The next step](long-lists/unfinished.patch) is written, but is not yet in the program.

**Method.** Figures are from `internal/lab/scale -witness`: 400 agents, a leader and one witness in one process, seed 1 of the workload named.
They are processor seconds of the whole process and bytes both ways, for interval 3 (calm) and interval 5 (ten lines open, and ten close).
The machine was overloaded, so wall times mean nothing, and processor times of one program varied by a fifth. Each is one run.
`scale` sends each brief whole, where a real pool leaves out the single outages' lines that an agent holds.

| `switch=10` and | calm: s | MB | switched: s | MB | peak GB |
| --- | --- | --- | --- | --- | --- |
| 10k, bare | 0.7 | 4 | 2.4 | 5 | 0.9 |
| 10k, 4,300 named and 430 units: before | 7.0 | 52 | 20.3 | 52 | 2.9 |
| lists by region, levers and the outward search | 2.5 | 12 | 6.1 | 12 | 1.3 |
| 25k, bare | 2.2 | 10 | 7.6 | 10 | 2.0 |
| 25k, 10,700 and 1,000: before | 22.4 | 127 | 84.9 | 127 | 8.1 |
| lists by region, levers and the outward search | 5.9 | 24 | 33.6 | 24 | 3.4 |
| 70k, bare: before | 5.6 | 19 | 24.3 | 24 | 5.2 |
| a switching of low rank | 4.0 | 19 | 15.5 | 24 | 4.8 |
| 70k, 30,000 and 3,000: before | 77.0 | 424 | 188.0 | 427 | 28.2 |
| lists, levers, the outward search and net strength | 15.5 | 48 | 45.2 | 51 | 8.1 |
| and low rank, and only owners look at the ties | 15.5 | 48 | 30.8 | 51 | 7.3 |

The two calm figures of the bare 70k differ only by the machine's load. By the profiles, low rank by itself takes the search for near regions from 2.5 s to 0.5,
and leaving the ties to the owners takes that from 8.3 s to 1.2. Every interval's cost was the same to the cent before and after.

## The floor

| at 70,000 buses | count | least |
| --- | --- | --- |
| Put each contingency at new flows, and hash it, once in a replica and once in its region | 33,000 × 2 × about 3 µs | 0.2 s |
| Each against the lines of its own region, in two screenings and two audits | 33,000 × 220 lines × 4 × about 1 ns | 0.03 s |
| Each branch against each region's strongest unit, likewise | 63,000 × 400 × 4 × about 0.3 ns | 0.03 s |
| After a switching, each contingency's gains and its factors at home, in two replicas and its region | 33,000 × 3 × about 30 µs | 3 s, unless they are kept: see step 3 |
| Bytes, if a reader kept the lines that it was shown | 50,000 shown × 3 flows × 16 bytes, and 12,000 paths | 4 MB |

These are counts with guessed unit costs, not measurements. A calm interval is still some thirty times that above the bare grid's.

## The docket

| option | verdict |
| --- | --- |
| Commit to the entries once for each topology, and send what changes | Not built. A grade follows the flows, and a switching anywhere moves every gain. So with a switching in each interval it saves nothing, and every agent would still read all the entries. |
| One tree by number, and a list of digests for each region | Not built. A region's own 75 contingencies would each need a path: about 20 kB an agent. |
| **Lists by region, the strongest first, as for single outages** | Chosen. A region makes its own lists from what it knows, and is sent nothing of a contingency that is all its own. |

Lists alone would let replicas that all lie tell two regions different stories of one contingency, in each of which the other has no part.
So a contingency of which a region lacks any member is also committed by number. One in eight is, and those cost 2.2 MB in all.

**Strength is net.** Branches that meet at a bus have large gains, and most of what they send cancels. The old strength added up the sizes.
The new one is what the sum moves between the region's ports.

**Only those with a part look at the ties.** Whether a capacitor makes a contingency singular takes solves on the whole skeleton. A reader is shown
only what the owners have found to be guarded, so it no longer repeats that. It still works out the gains and factors itself.

**The graph is searched outwards,** and the search ends once all that the contingency borders on is joined and busy. It used to pass over every tie of the pool.

## Lost units

A unit's loss is a monopole, which no reach bounds. But it is the same monopole for all of a region's units, plus a transfer between that region's ports.
So one more number for each branch and region bounds them all: [levers.go](../../internal/power/contingency/levers.go).
At 70,000 buses a region is shown 16 of the 3,000 on average. A replica keeps 100 MB of levels, where it kept 2 GB of columns.

The bound has a sign, and units that take power have a list of their own. Without that, any full radial line with a unit behind it would fear every unit, though each relieves it.

A unit's factor on a far line is now a product of trails, and no party solves the skeleton for a unit.

## A switching

The near lists were meant to outlast a switching, but ten switchings defeated that. A switched line changes every link of its region's equivalent, so the
bound took all those buses for one cloud: every line's drift, times every region's greatest sway. The change has rank one for each line.
It is now taken apart by elimination, and each product widens only what is near to it. What is left is bounded by the trails' lengths.

No figure that parties must agree on is updated. The factor, the gains and the factors are worked out afresh, so no rounding builds up, and a restart changes no verdict.

**A wrong guess:** that the agents' surveys are what a switching costs. They are a third of the processor time, but only 10 ms for each agent, all at once.
What lies on the critical path is the replica's work.

## Who checks each field

| field | checked by |
| --- | --- |
| `Tops`, `Root`, `SharedRoot`, `Busy`, the fleets | The head commits to them, and witnesses make the same (`CheckGrades`). |
| A region's own lists | That region or its auditors make them afresh (`checkOwnLists`). |
| `Starts` | Their paths, and one account of each number (`openStarts`). The bounds must rule out the rest (`checkShowsEnough`). |
| `Shared` | Its path (`openShared`), and the reader's own part to the bit (`takeOwn`). |
| `Remnants` | Every region checks each one's balance, since most are no longer shown its contingency (`checkRemnant`). |

`TestNoBoundHidesANamedPairWhateverAReplicaHasKept` switches a lattice at random, with islands, breakers, capacitors and units that take power. A replica that keeps
its lists and one that starts afresh must both find what brute force does, and commit to one docket. Each region's own check must then see every pair that is over.
Seven bounds were weakened in turn, and it caught each.

**What changed for a liar.** A lost unit that is not shown may now be 0.0004 MW over, as any other outage may. A region and all the replicas together can list a
contingency whose branches are another region's, as they can a single outage. Nobody but its author has attacked these messages.

## What is left

Each step has its own files, so they can be done side by side.

| | step | files | why |
| --- | --- | --- | --- |
| 1 | Bound the contingencies that open a breaker | `wide_trip.go`, `event.go` | Each is still shown to every region, takes solves with fine parts on the whole skeleton, and has a column for every branch. A list with thousands of those cannot run. |
| 2 | Let a reader keep the parts that it was shown | `known.go`, `docket_make.go`, `part.go` | 15 of the docket's 23 MB are lines that the reader had in the last interval. |
| 3 | Search a region's own lines without keeping factors | `exposure.go`, `pickup.go`, `sparse/tour.go` | They are worked out again after any switching anywhere, one solve for each member. In a region of 15,000 buses that is seconds. |
| 4 | Raise the caps on buses, and time every cap | `grid/size.go`, `protocol/limits` | Only the caps on contingencies are raised. |
| 5 | Prepare in idle time; cut the package | | Not begun. |
