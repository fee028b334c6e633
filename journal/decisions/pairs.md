# N-1 security in the signed rounds

**The problem.** A pool of 10,000 buses has over a hundred million pairs of a branch and an outage. About forty bind. Nobody
has the whole network, and the seal must show that all of them hold even if every replica lies.
[The protocol](../../docs/protocol.md#contingencies) says what we built.

## Choices

**Who screens.** A region screens its lines against one another, and the replicas screen the rest. The alternative was for regions to
post their strong outages and ask for each other's flows. That hides more from the replicas, but by our count takes three or four rounds to add one
pair. Carrying pairs between intervals matters most: 2.3 warm rounds against 3.9, and 2.0 without N-1 (from the earlier prototype).

**One code path.** The prototype wrapped the solver in a guard that only `tieline solve` had. Now the solver and the region screen by themselves, so
`solve`, the replicas and the central solve run the same code, and a proof of infeasibility needs only the names of its pairs.

**What an agent is shown at the seal.** Every outage with its factors is 0.4 to 1.6 MB for each agent (from the earlier prototype). Instead each region's outages are listed
by strength, and hashed from the weak end, so one hash stands for all that a bound rules out. The lists are made from the stand-ins, which every region signs in every dispatch anyway.
So there is no new statement to sign, and one check serves for a region's own agent and for the auditors of one that is absent.

**The skeleton is pushed, as a difference.** The leader could send each agent just its own columns of the inverse. But the agent would have to trust those, and they
change with every switching anywhere. An agent could ask for the skeleton, but that is a round trip after each switching, and a new way to be late.

At first every update carried whatever its agent had not yet acknowledged. On 10 and 100 Mbit/s a new pool of 400 then sent its 70 MB again with every repeat and
every round. Its first interval took 11 to 53 s and up to 1.8 GB, and was refused in two runs of six. Now a replica sends a large survey once, and that interval
took 9.9 to 11.1 s and 198 MB in four runs on a busy machine. In the one whose log we read, the first leader still lost its turn meanwhile. Sharing the sending among the replicas should mend that.

**A proof that solves nothing.** A factor takes a solve of the skeleton. So the accuser brings the angles, and a verifier multiplies them out. What is left over
bounds their error, by the reactance of a spanning tree. Series capacitors could defeat that bound, so a leader refuses a skeleton that exceeds it tenfold.
That refused an honest pool once in a campaign of 67,000 seeds (0.65 rad/MW against a bound of 0.12). A skeleton with a capacitor may now reach 10 rad/MW, as one with
the weakest link that counts already could. One that cancels more closely still is [not used](#capacitors-that-cancel).
The price is a gap: an error in a factor of under about 10⁻⁶ is refused, and names nobody. That has [since been narrowed](../bugs/network/lie-by-a-hair.md).

**A region that floods the pool.** One line whose loss throws a great flow outside overloads thousands of branches at once. We gave one region such a line, with
a shortage price too high to relieve it. Each figure is of one run:

| flow on the line | 40 regions | 400 regions |
| --- | --- | --- |
| 10⁶ MW | 1,636 limits bind: saved in 2.5 s | 1,477 bind: 7.1 s, and 8.2 s once the region is absent |
| 10⁸ MW | the region is left out: saved in 15 s | the same, in 27 to 34 s |

We meant to bound a note's flows, and measured first. False flows of up to 10⁸ MW in the notes alone cost 1.6 s on seven regions, since a pair that binds takes its flows from the reports.
And real flows need not be absurd: with about 1,000 MW round each line of the largest of forty regions, the interval took 31 s. No bound that admits real lines
would help. One by ratings would be the same agent's word, or a neighbour's. What took the time was one ordinary round, which could work for a quarter of the time left. It outlasted its turn, and was done again.

| flows round every line | at first | with the interior-point central solve | and a round's work cut to a sixteenth |
| --- | --- | --- | --- |
| 10³ MW | 31 s, and the region is left out | 26 s | 10.5 s, with every region |
| 10⁴ MW | 33 s, likewise | 31 s | 10.5 s |
| 10⁵ MW | 35 s, likewise | | 10.5 s |

An honest pool with 430 to 510 binding limits still needs no central solve.

An absent region cannot be left out, and could leave such a line as a bridge, for the next switching to close a loop around. No bound on its flows would bound what that throws,
since the factor follows from the others' networks. So an absent region's line is no outage if it would throw over 100,000 MW onto a branch.

## Capacitors that cancel

**After an outage.** Two seeds of the simulator failed, both because an outage leaves a capacitor all but cancelling a line. One MW then drives 4,500 or 25,000 round that loop.
Their islands are 3 to 4 W out of balance, [on purpose](unique-prices.md), and a checker must take those watts out at some bus. The referee's choice differed from ours, which moved a pair by 0.02 or 0.03 MW.

No dispatch could have passed every checker. Outputs have six decimals and loads need not, so even the exact optimum can be 0.5 W out of balance once it is written down, which is 0.013 MW in the worse seed.
The outside judge has the same limit. On six rings of four buses, it failed so many answers:

| factor | 1,300 | 13,000 | 44,000 | 130,000 | 1,300,000 |
| --- | --- | --- | --- | --- | --- |
| of ours | 0 | 0 | 1 | 6 | 6 |
| of its own | 1 | 2 | 3 | 5 | 6 |

Tightening such a pair leaves it priced and not full. More decimals only move the edge. So there are two public rules: each island has a slack bus that anyone can work out, and an outage with
an LODF above 1,000 is skipped and counted, as an exactly singular one always was. That gives up security against an outage for which the DC model says nothing useful. The checker now allows less than before,
since no factor that is kept can magnify a price's rounding past half a cent. We tuned 4,035 random intervals to factors of 100 to 30,000 under each method. One more fault came of that:
a region's check of its own pairs had not allowed for the rounding of its outputs, and had an interval refused at a factor of 941.

The rule goes by the ties and the outage's own region, because its owner sees no other lines. A larger factor on a third region's lines alone is kept.
Since then, an outage of up to 10,000 is [guarded against again](../bugs/network/outage-beside-a-capacitor-not-guarded.md), though it is counted as unchecked.

**With every branch in service.** We had taken this for a limit of N-1, but a pool without contingencies fails too, a little closer to resonance. And one region could bring it about,
by giving an ordinary line the reactance that cancels a capacitor on a tie. None of its figures was unusual, so the interval was refused.

Our first mend acted only once the central solve had failed, and left out the region whose last saved network halved the magnification. That missed a pool that was founded so, and a region that came in small steps.
On a loop of four buses, factors of 1e9 and more had the first interval refused. From 1e5 to 1e8 the solve did not fail: an exchange was up to $31/h out, or a line 0.06 MW over its limit.

Now the bound is absolute, and the same as after an outage. No leader solves, and no witness countersigns, on a network in which a tie or a link of negative weight carries over 1,000 MW for 1 MW sent between two boundary buses.
That takes only the signed equivalents, so nobody discloses anything. Every saved network is then within the bound, so there is always one to go back to. The regions that have switched are let in one by one,
those with a capacitor last, and the one that tips the network over is left out. Halving finds it. In a new pool that is a region with a capacitor, and its ties count as open.
`pool init` refuses such a case and `solve` such an interval, and both name the capacitor. An amendment cannot be checked beforehand, since an enrolment has no reactance of an inside line.

Over 161 partitions of PGLib's grids and the public workloads, the largest factor is 13.5. Measuring takes at most 15 ms for each new network, and nothing if no weight is negative.
Beyond 16 capacitors only the 16 busiest under four arbitrary injections are measured, so one that is just over the bound can hide among many that are just under it.

We weighed always blaming the capacitor's owner, which needs no saved network. But its stand-in has the capacitor too, and opening its ties would put wrong flows on its neighbours' lines, at the wish of any region on the loop.
What is left is in [SECURITY.md](../../SECURITY.md#what-does-not-hold): the equivalents cannot tell a region that tuned its line beforehand from one that did not.

## What the simulator draws

`Limited` draws lists of contingencies, hard and capped pairs, each end's own ratings for a tie, interfaces whose limits cross, and amendments to the contingencies.
34 of its first 600 seeds failed, all for one reason: an agent kept its old sheet after such an amendment, so switching N-1 on stopped a running pool.

## Long briefs

A large region can make every one of its outages matter to another's full line. That brief is then its whole sheet. We played one of 710 kB, and its
honest reader on 1 Mbit/s was left out: the copy takes 5.7 s, and both witnesses sent theirs too.

No tighter bound helps, since the outages can really be equally bad. Showing only the strongest would let the replicas break a pair with a weaker one.
Having the owner check in the reader's place only moves the bytes, when both regions are large. So the reader is given time, and the copies go one after another.

We first gave that time afresh for each dispatch. It outlasted a turn, each new leader sent a new copy, and the interval took 31 s. Any agent could also have done that to its
own brief. Now an agent has one patience for all its briefs in an interval. The 710 kB are then read in time. If the leader withholds its copy too, 350 kB are and 470 kB are not.

## How it grows

These are drills of `goc2000-40-market`, with no delay, and of `goc10000-400-market` at 40 ms. The latter's times are of six runs on 32 idle cores.

| | 40 agents | 400 agents |
| --- | --- | --- |
| boundary buses | 464 | 3,148 |
| a cold start | 10 rounds, 6 MB, 0.4 s | 10 or 11 rounds, 92 to 129 MB, 3.7 to 5.2 s |
| a warm interval | 3 or 4 rounds, 2 to 3 MB, 0.15 to 0.27 s | 4 or 5 rounds, 15 to 22 MB, 1.1 s at the median |
| after switching | | 1.4 to 2.2 s |
| a replica's peak memory | 96 MB | 481 MB |
| a process with ten agents | 124 MB | 182 MB |

Rounds hardly grow. What does is the inverse of the skeleton, which each replica keeps whole and works out again after any switching: 79 MB at 400 agents.

A second series drilled `synth --market --seed 12` for four intervals, with every party on one machine of 8 cores and 32 GB, and no delay. It was not judged.

| agents, buses | rounds: cold; warm | MB sent: cold; warm | seconds: cold; warm | a replica's peak MB |
| --- | --- | --- | --- | --- |
| 40, 9,000 | 10; 5 to 7 | 19; 7 to 10 | 0.8; 0.3 to 0.8 | 121 |
| 400, 9,000 | 11; 4 to 6 | 85; 17 to 27 | 2.8; 0.7 to 1.2 | 292 |
| 1,000, 20,000 | 14; 4 to 6 | 791; 44 to 67 | 15.6; 1.6 to 4.4 | 1,226 |
| 4,000, 80,000 | nothing was saved | | | |

At 4,000 agents, with regions of the same size it would take 8 GB, and a new pool's skeletons 7 GB of traffic. So **N-1 is practical up to about a thousand
agents** as it stands. Beyond that a replica should keep only the columns that its bounds cannot rule out, and update them for a switching.
An agent's own tables grow with the square of its lines.

## The details, in format 3

**The skeleton** goes with an update if little of it is new to the agent. Otherwise each replica sends its share of the agents a `Survey` as soon as it has the opening reports, and after a pause those that still lack one. A third replica waits until the second's copy could have crossed the slowest line.
Agents say in their status which skeletons they hold, and keep the one in use on disk. While more than two lack it, the leader waits and its turn's clock stands. That ends when none has got it for the patience, or the pool hurries.
The clock of an agent that lacks it stands, within [the 15 s for its lines](../../docs/absence.md#large-reports). One that has missed the skeleton is sent it between intervals.

**In the rounds,** a region screens its own lines against one another, and the replicas screen all other pairs from sheets and notes. A pair joins the market at 80% of its rating, and is carried to the next interval. A region lists only its 200 fullest that are not yet over.
A witness works out each such pair again, screens the answers, and runs every region's audit before it countersigns a dispatch. A leader that invents, misstates or breaks a pair is [named](../../docs/formats.md#proofs).

**At the seal,** the dispatch's digest commits to the skeleton, and to each region's own list of its outages, the strongest first.
A brief shows an agent the start of the others' lists, as far as a bound says that they could matter. The agent seals only if
its branches hold after all of those, and each priced pair on them is real and at its limit. It checks that to a milliwatt, and so do the auditors of an absent region.
So a stand-in must give its lines the very flows that were scheduled, and a central solve states those. A held line's flow is summed with fine parts, and an auction whose plain sums differ from that gives way to the central solve. Regions that share a priced pair or an interface check that they were told the same price.
An agent sees only the border of another region that is present, with a hash for all that it has priced, and a Merkle path for the pairs that the two share.
It is also shown the overloads and the `Listing` that such a region publishes, and seals only if those have their shared ties and interfaces as they are.
Both ends of a tie hold it to its emergency rating. A priced pair must name a tie under the region of its From end, and a contingency that some member has.
An agent ignores a false skeleton or brief and takes a witness's copy, so a leader cannot make it late with either.
It checks a brief before any witness has vouched for the dispatch. So it does that in short steps, between which it answers others, and stops when the turn ends.

An **absent region** is checked in the same way, from its stand-in. The replicas screen its lines against one another as it would have, and its auditors repeat that in steps.
A liar could leave a network that no solve can secure in time, and cannot be left out for it. So an [absurd](../../docs/model.md#absent-regions) region is left unguarded if the central solve fails, or has taken in 4,000 pairs or worked for 5 s, mostly for such regions.
A capacitor can make a neighbour absurd. So if each absurd region has a magnified outage and no capacitor of its own, the solve is first tried without the present regions whose equivalents show one, and one of those is left out if that helps.
Witnesses repeat all this. Auditors see only that the region is absurd, and that it lists what its own outages overload of its own lines.

The messages are these:

| | what it is | from whom, to whom | how often |
| --- | --- | --- | --- |
| **sheet** | each line that the boundary's angles can move: the flow that they drive, and its reactance | an agent, to the replicas | once for each topology |
| **note** | those lines' other flows and emergency ratings, and the nearly full pairs among them | an agent, to the replicas | every round |
| **skeleton** | every region's network, reduced to its boundary | the replicas, each to its share of the agents | once, and then what changes |
| **brief** | the outages elsewhere that could overload one of the agent's branches | any replica, to each agent | with the final round, less the lines that the agent [holds](../../internal/power/contingency/known.go) |
