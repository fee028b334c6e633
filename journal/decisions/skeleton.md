# The skeleton's way to the agents, and the replicas' screening

Figures are milliseconds of processor time on a shared machine, where repeats differ by a third. They replay one dispatch's sheets, notes and angles
through a `Screener`. The grids are synthetic 9,000 buses, ACTIVSg25k and ACTIVSg70k, each in 400 regions.

## Sending the skeleton

Every agent got the whole skeleton with the leader's first update. That is about 300 MB at 70,000 buses, or 24 s of one line of 100 Mbit/s.
The leader's turn lasts 10 s, and an agent may be 5 s late.

Each replica knows the skeleton as soon as it has the opening reports. So each now sends a third of the agents a `Survey`, 16 MB at a time, and the agents say
in their status what they hold. The leader issues no round, and its turn's clock stands, while more than two agents lack it and others keep getting it.
A replica that has nothing left to send waits for up to 2 s, and then sends what another should have. Small changes still go with the update.

The floor is the bytes over three lines: 8 s at 70,000 buses. A model of those lines ends the wait within 8.5 s with no copy sent twice, and within 14.5 s if one replica withholds.
In the simulator, forty agents whose skeletons need 9 s of one replica's line had their first interval saved in 6.6 s, and in 8.5 s when a sender died.

| not built | why |
| --- | --- |
| Issue the round at once, and excuse the late. | No certificate comes without a quorum, so every timer of the leader and the witnesses would need an excuse. |
| Agents ask for it. | A round trip more, and it cannot begin before the leader has solved. |
| Agents send their equivalents before the first opening. | It would make the first interval free, but not one that is opened on demand or joined late. |
| Links without their ends. | About a fifth fewer bytes, for another encoding of every stand-in. |

**Wrong guesses.** The wait first ended when two agents were left, and the leader then sent those two a second copy. They now get a grace.
Shares were first dealt among the replicas that are up, so a restart of one moved everybody's. **Open:** a replica's line under about 27 Mbit/s takes longer than the patience
for one window, so the wait ends early and the leader sends the rest. Time spent waiting still counts towards the hurry at 20 s.

## Packing it

A survey now gives each number by its distance from the last, and each tie once. That is 0.49 MB at 70,000 buses in place of 0.75, and 0.92 MB at 80,000 buses in 4,000 regions.
Only ties and numbers shrink, so a skeleton of a few large regions gains a tenth. The disk has one whole skeleton and the changes since, where every switching used to write the whole.

With real processes on 32 quiet cores, agents on 10 Mbit/s and replicas on 100, one run each:

| | cold | warm | bytes, and their time on a replica's line |
| --- | --- | --- | --- |
| ACTIVSg70k, intervals 1 to 4 | 19.3 s; round 1 is certified at 7.1 | 4.3, 4.5, and 5.5 with a switching | 195 MB of surveys: 5.2 s. Each warm interval: 1.1 s in, and 0.6 out |
| 9,000 buses, one grid twice | 3.5 s | calm 1.06 to 1.25; short 1.57 to 2.11; medians 1.38 and 1.47 | a calm interval: 0.34 s in, and 0.2 out |

The cold interval at 70,000 buses ends only just before the pool would hurry, and its shortage was not played. At 9,000 buses the limit of 1.1 s is missed. Round trips take 0.3 s and the bytes 0.55,
so it needs smaller reports, which are 7.6 of a calm interval's 19 MB. No second design was built for that.

**Not built: pieces that an agent asks for.** Each replica would send the pieces' digests, and the agent would ask all of them for different pieces. No byte would cross its line twice.
Today a thin line can carry two copies at once, so that would double the size that is safe, for three more kinds of message. Pieces without digests gain nothing, since false ones cost a liar no more than silence.

## A switching

A factor or a gain must have the same bits everywhere, so none may be updated. But those were the smaller part.

| | 9,000 | 25,000 | 70,000 |
| --- | --- | --- | --- |
| a replica's factor, trails and gains: afresh, as before | 40 to 80 | 140 to 160 | 500 to 700 |
| its first screening: before; after | 120 to 160; 10 to 16 | 620; 42 | 2,200; 160 |
| its first briefs: before; after | 25; 41 | not repeated | 150 to 180; 420 |
| an agent's factor: afresh, as before | 8 | 18 | 45 |
| its patch: before; after | 1; 1.5 | | 21; 14 |

The near lists are only bounds, so they are kept, and widened by what the switching can have changed: see `contingency/screen_switching.go`. Old shares rule out most outages,
and new ones are worked out for the rest. Refreshing every share that an audit might read cost 1.1 s at 70,000 buses, so audits use old shares too.
A witness studies a large new network as soon as it has the reports, and screens after the first round. That was not timed by itself.

**The factor is not updated.** Its order of elimination depends on the weights wherever capacitors nearly cancel. To refactor only the switched region's path, that order must
follow from the pattern alone, with today's method as a fallback. Its 6.5 million updates would take about 3 ms on dense fronts, against 45. That is 0.5 s on 32 cores
that 400 agents share, and 40 ms on their own machines. It was not built.

Two cheaper changes were. The elimination spent over half of its time on new memory, and now uses its lists again, with the same bits. And the agents of one process share one factor, as they share one roster.
At 80,000 buses the agents' factors took 85 s of processor time on four busy cores, and now take 3.8 s on 32 quiet ones: ten times less by sharing, and the rest by the lists or the machine.
That is about 0.1 s of an interval of 5 s, which is all that an update could save them. Sharing gains nothing where each agent has its own machine, and each still gets its own copy over its own line.

**What lost:** giving a nearly full line its shares everywhere by one lane of eight solves ([the patch](skeleton/solves.patch)). A cold first screening at 70,000 buses took 4,200 to 4,700 in place of 2,300,
and 2,600 with the best threshold. The finer bound spares more products than we had counted on.

## Each interval

| | 9,000 | 70,000 | the floor at 70,000 |
| --- | --- | --- | --- |
| a screening | 8 | 90 to 120 | about 20: 63,000 flows and 500,000 near entries, each read once |
| the briefs | 20 | 100 | about 15: two blocks of SHA-256 for each of 63,000 outages |
| all audits: before; after | 130; 25 to 55 | 650; 200 to 340 | about 25: the flows again, and one bound for each line and excerpt |

A replica hashed and measured each shown outage again for every region, and cleared five lists of the whole skeleton's length for each. It now audits from its own lists.
Every audit stops at the first outage that the bound rules out, and passes over a pair that is far from full. Cores take runs of 512 lines, and up to 16 work at once.
One region's audit and its list are still one task each. Screening itself is no cheaper than it was.

## The supported size

`grid.Supported` is a little beyond 80,000 buses in 4,000 regions, and beyond a region of 15,000 buses. Nothing was timed at the limits themselves.
The commands check it, and the protocol does not, so an older and larger pool still opens.

## What a liar might try

- A replica: withhold or trickle its surveys; send false ones; replace one that an agent has acknowledged; build an oversized skeleton in steps; make an agent hash an update's equivalents against each skeleton that it holds.
- An agent: say that it lacks the skeleton, to be sent it every 10 s; start over with a large new equivalent, for which the pool waits until it hurries. Three together can start a wait of one patience in any interval.
- A region: switch so that the drift is understated, as by capacitors near resonance, whose shares round by more than `staleMargin`. The replicas would then miss a pair, and its agent would decline.
- Old and new shares round differently, so two replicas may name different outages of lines in series, if the relaxations are equal too.
