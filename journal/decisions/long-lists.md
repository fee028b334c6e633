# Long lists of contingencies, and a switching in every interval

**The problem.** An interconnection has some 30,000 named contingencies and 3,000 that lose a unit, and switches something in nearly
every interval. Tieline refused that list. With the caps lifted, every brief had an entry for each contingency and every lost unit in full,
and each region checked each of its lines against each unit.

**Method.** Figures are from `internal/lab/scale -witness`: 400 agents, a leader and one witness in one process, seed 1 of the workload named.
They are processor seconds of the whole process and bytes both ways, for interval 3 (calm) and interval 5 (ten lines open, and ten close).
The machine was overloaded, so wall times mean nothing, and processor times of one program varied by a fifth. Each is one run.
In this table each brief was sent whole. `scale` now leaves out what an agent holds, as a real pool does.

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
| After a switching, each contingency's gains and its factors at home, in two replicas and its region | 33,000 × 3 × about 30 µs | 3 s, unless they are kept |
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

## What a reader holds

15 of the docket's 23 MB were lines that the reader had been shown in the last interval. It now names the parts that it holds by their hashes, as it does
single outages' lines, and is sent only their flows. A switching costs only the parts of the regions that switched.

| a calm interval, with the lists of the first table | MB before | after |
| --- | --- | --- |
| 70k | 48 | 31 |
| 25k | 23 | 18 |
| 25k in 40 regions | 15 | 6 |

Some of that is the single outages' lines, which `scale` did not leave out before. Those were 7 MB at 70k, so the parts gain at least 10.
With a tenth of that list, 70k takes 23 MB. So ten times the list adds about a third, in `scale`, which sends each report to one replica.
It costs about 0.3 s of 4.4 at 25k, in naming, restoring and more hashes.

## A region's own lines

Each contingency's factors on its own region's lines were kept, and worked out again after a switching anywhere: one solve for each member.
The search now sends 32 contingencies through one solve, at their flows, and keeps nothing. A large region's search and check also take several cores.

| 25k with its list | before | after |
| --- | --- | --- |
| 400 regions: that search in a calm interval; in a switched one | 0.09 s; 0.23 | 0.19; 0.20 |
| 40 regions, one with 22%: the slowest agent's seal after a switching, on one core | 0.39 | 0.10 |

So it is a small loss in a calm pool of small regions, and it is for the large ones. In 40 regions the whole interval's processor time was no lower.

**Breakers** have no flow in such a solve. But none carries more than all that enters and leaves its knot of closed breakers, and that rules out nearly all.

## Contingencies that open a breaker

With node-breaker detail at a tenth of the substations, over a quarter of the list opens a breaker. Each took solves to 32 digits on the whole skeleton,
in every agent, and a column for every branch. But all that leaves the substation is small and known to 16 digits of its own. So a *tame* trip needs fine parts only among its
members and the breakers beside them, and is bounded as any other is. In 678 tame trips no factor differed by more than 5 × 10⁻¹³ from the old way's.

At first a trip was not tame if its breaker joined two boundary buses, or if it lost a unit too. Those were then nearly all of the cost: 187 s of a switched interval's 206 in
`10k+breakers=10+named=4300+lost-units=430+switch=10`.

### A breaker between boundary buses

| option | verdict |
| --- | --- |
| Keep showing them to all, and solve several side by side | Not built. It leaves a column for every branch in every party. |
| Give the whole knot one angle, and derive the injections from the solved angles | Not built. Every reader would still solve the whole skeleton to 32 digits. |
| Raise the reach of each tie at a knot by 1 | Not built. A nearly full tie would then be shown most of its neighbour's list. |
| **Solve the knot alone, and pass on what is left** | Chosen: [lift.go](../../internal/power/contingency/lift.go). It is a Schur complement, and changes no part. |

The ties that end in the knot are not bounded by what is left. So such trips have lists of their own, which a region with such a tie is shown whole.
That costs every brief one more byte for each region. In 957 tame trips, 279 of them with lifts, no factor differed by more than 5 × 10⁻¹³ from the old way's.

### What else kept the worst day from running

`worst` is `70k+giant=22+regions=40+breakers=10+named=30000+lost-units=3000+ramps=1+reserves=5+losses=30+storm=30`. **A wrong guess:** that those trips were most of it.
A profile of its first interval had 264 processor seconds, and they were an eighth. Each row below is from the profiles before and after, of a leader, a witness and 40 agents.

| cost | change | before | after |
| --- | --- | --- | --- |
| A survey solved for each breaker's factor for each outage | They follow from what enters its knot: [tally.go](../../internal/power/contingency/tally.go) | 67 | 3.6 |
| Wide trips' solves and columns | Lifts | 30 | under 1 |
| Each breaker that opens took three solves of its region | One along its path, and one for what that leaves in its knot | 13 | 1 |
| Each contingency cut up its whole region, and kept a byte for each bus | Floods from its ends, which stop early: [sever.go](../../internal/power/sparse/sever.go) | 6 | 0.5 |
| The other couplings went through the shares of every boundary bus | Those are held at zero, so they are merged into one | 8 | 3 |

The cost was the same to the cent. The 137 s that four intervals then spent in the market's solver are more than all that is left here, which was 105.

## Searching again

A final round searches every pair four times, and each earlier round once, at nearly the same flows.

| change | gain, in processor seconds of four intervals |
| --- | --- |
| Inflows are lists by port, and one product gives 32 events' angles | `lists`: looks from afar, 4.4 to 3.6. They wait for memory, so the sums were not the cost. |
| A sweep reads its lines' rooms in its own order, and merges a breaker's ends only along its path | `worst`: about 0.5 a search, to 0.4 |
| An agent sweeps its lines for the events that it is shown | `worst`: the slowest seal of a cold start, 5.3 s to 3.9, with the two above |
| The trails' lengths bound a strong trip's factors on all ties | `lists`: 3.3 to 1.0 in the replicas |
| Named contingencies have sightings; published flows are screened only for what is over | `lists`: looks from afar, 3.6 to 0.8 |
| One range covers 16 of a branch's levels; the trails in doubt are mixed 32 at a time | not measured by themselves |

**Not built:** fewer bytes in a docket. Of a brief's 32 kB in `lists`, the docket has 24: entries 8.5, shared contingencies 4.7, the starts' paths 4.8, the fleet 3.2 and what is committed 3.2.
Nothing that we saw would spare more than 5 of those, and the whole final message has 58.

## The caps

One run each, of seed 1 on a busy machine. All but the drill are from `scale`, whose times are of the critical path without any line.

| workload | it has | cold | calm | |
| --- | --- | --- | --- | --- |
| `70k+double=50+thin=10`, a drill on 16 cores | 140,000 buses | 43 s | 12 | after 9.5 s of warming up |
| `25k`, doubled three times, `regions=800`, on 4 cores | 200,000 buses | 26 | 6.2 | |
| `70k+giant=56+regions=40`, on 16 cores | a region of 39,000 buses and 214 ties | 23 | 2.3 | That region sends 28 MB cold, and 4 calm. |
| `25k`, doubled twice, `giant=12+regions=200` | a region of 729 ties | 26 | 3.2 | |
| the same with `giant=22` | 1,003 ties | 76 | 42 | Both end in a central solve. |
| `25k`, doubled three times, `giant=19.5+regions=400` | 39,000 buses and 1,632 ties | refused | refused | Its disclosure is too dense to factor. |

**A wrong guess:** that a region's buses are what must be capped. Its boundary matters more, so its ties now have a cap of 750.
That holds only beyond 20,000 buses, which was the cap before. Both regions that failed were larger, and a smaller one with more ties has always been taken. None was timed.
No cap was timed with every breaker open, nor were the caps on contingencies, lines and all ties.

## Answers that were judged

`judge-large` passed `10k+named=8000+lost-units=900+ramps=1+storm=30` in `solve`, and a drill of `10k+named=20000+lost-units=1500+switch=10` with a deadline of 200 s.
It found nothing wrong with the first three intervals of 70k in 40 regions with the whole list, but failed the first for taking 101 s on the loaded machine. It was stopped there.
Those were before the last three sections' changes. With them, it passed the second row of the last table.

With lifts, tallies and sightings, it passed a drill of `10k+giant=22+regions=40+breakers=10+named=4300+lost-units=430+storm=30`.

One drill of `worst` was played, on 16 cores of a machine with a load of 70. **Its three intervals were all refused for time.** From the seventh round on, each solve took 3 to 5 s, and
10 to 12 of processor, for 22,000 bids and 6,000 priced sums. The pool gave up the rounds after 35 s. The replicas reached 4.4 to 4.8 GB, and the process with the large agent 1.4.
In `scale` every interval of it is saved without a central solve.

## Who checks each field

| field | checked by |
| --- | --- |
| `Tops`, `Root`, `SharedRoot`, `Busy`, the fleets | The head commits to them, and witnesses make the same (`CheckGrades`). |
| A region's own lists | That region or its auditors make them afresh (`checkOwnLists`). |
| `Starts` | Their paths, and one account of each number (`openStarts`). The bounds must rule out the rest (`checkShowsEnough`). |
| `Shared` | Its path (`openShared`), and the reader's own part to the bit (`takeOwn`). |
| `Known.Named`, `Part.Known` | They only choose what is sent. A restored part must still have its digest, and each that is held serves once. |
| The lists of those that split a knot | Their region makes them afresh, as its others. A neighbour asks for all of them (`knotFears`). |
| `Remnants` | Every region checks each one's balance, since most are no longer shown its contingency (`checkRemnant`). |

`TestNoBoundHidesANamedPairWhateverAReplicaHasKept` switches a lattice at random, with islands, breakers, capacitors and units that take power. A replica that keeps
its lists and one that starts afresh must both find what brute force does, and commit to one docket. Each region's own check must then see every pair that is over.
Seven bounds were weakened in turn, and it caught each.

**What changed for a liar.** A lost unit that is not shown may now be 0.0004 MW over, as any other outage may. A region and all the replicas together can list a
contingency whose branches are another region's, as they can a single outage. Nobody but its author has attacked these messages.

## What is left

| step | files | why |
| --- | --- | --- |
| Bound a trip that opens a tie which is a breaker, or that splits a knot and loses a unit | `lift.go`, `docket.go` | Those are still wide. The first needs ports in two regions, and the second two more kinds of list. |
| Send only a switching's product | `known.go`, `known_parts.go` | A region that switches has all its lines sent again. After a storm in `worst`, one agent is sent 2.9 MB. |
| Sharpen by trails | `trip.go` | A trip with gains over 1,000 takes fine solves of the skeleton in every reader. |
| A higher cap on nodes that only breakers part | `grid/size.go`, `pool` | An enrolment lists buses and lines by number, so nobody else can tell which are breakers. They count as buses. |
| Time limits that fit a period above 100,000 buses | `protocol/limits` | They add up to 6 minutes at 140,000 buses, and 10 at 200,000. |
| Have another attack the messages | | Not begun. |

[shortlists.md](shortlists.md) goes on from here.
