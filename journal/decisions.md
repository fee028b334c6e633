# Twelve decisions

These are the decisions that shaped Tieline, each with the options that lost and what we guessed wrong. Each ends with the entries that have its
full figures. A figure is of the day on which its entry was written, and † marks one from a prototype. [The glossary](../docs/glossary.md) explains the words.

## 1. ADMM in price space, with a slope for each generator

Regions keep their offers and loads, so the dispatch must be found in rounds. Every round is signed and costs two wide-area round trips, so the number
of rounds is what counts. The grids are hard: of 10,000 buses, with three quarters of the offers flat and up to 300 lines binding.

| method, from a cold start in 40 regions† | rounds on 2,000 buses | on 10,000 |
| --- | --- | --- |
| textbook consensus ADMM on the boundary angles | over 2,000 | over 2,000 |
| an exact network, with fixed penalties | over 200 | over 200 |
| price space with fixed slopes, even with Anderson acceleration | 21 | over 200 |
| an interior-point method, in steps of three rounds each | 9 steps | 17 steps |
| a barrier method | 11 | 21 |
| **price space, with slopes that adapt** | **9** | **16** |

After 2,000 rounds textbook ADMM was still 120 MW and $69/MWh off. The methods that converged on every grid treat each generator separately and adapt in every round,
because a flat offer is infinitely elastic while it is marginal, and rigid otherwise.

The barrier method was close, so we built it in Go and raced the two on real clusters. It was 3 to 8% faster on three workloads, and ours was 10 to 30% faster
on three. It also sent four to seven times the reports, and gave a wrong price until we mended its stopping rule. **ADMM stayed,** because its update is the solution of a small market, which a
witness can check without solving anything, and because a region needs no solver beyond a power flow.

**We guessed wrong** that congestion would be the rival's best case, and slow regions its worst. Its coordinator does take only 3 ms on a congested grid where ours
takes 17, but it needs three more rounds, of 125 ms each. Late messages were its best case.

Entries: [optimiser](decisions/optimiser.md), [barrier](decisions/barrier.md), [checking-updates](decisions/checking-updates.md).

## 2. Regions bid their marginal offers

With ADMM a warm interval took 6 to 17 rounds, and those went on finding out which generators are marginal. Each region could simply say. So it now sends the exact
offers that are within a cent of its last prices, and adds any other generator that the new prices make want to move. On 77 of PGLib's grids, 483 of 504 warm intervals
then took three rounds or fewer. ADMM remains for the first rounds of a cold start.

That left the leader a choice among equal offers, and so a way to favour one operator.

| rule for equal offers | outcome |
| --- | --- |
| Share pro rata at each bus. | It misses equal offers at different buses, which is the usual case. |
| Solve a second problem for the fairest split. | Not built. It needs a threshold for "equal", which a leader could play with. |
| **Tilt every flat offer by $0.000002/MWh.** | The market then has one optimum, so the check of optimality also checks the split. |

The price of bids is privacy. The generators that do not bid are summed in bands of distance from the price, but a price that jumps shows every offer that it jumps over.
Over eight intervals the median grid showed 8% of its offers that were never marginal, and three grids showed over 75%.

**We guessed wrong** that wide bands would hide more. They make prices overshoot. On one grid, bands that grow fourfold showed 21% of such offers, and bands that
double showed 4%. We also first spread the tilt over an offer's whole range, however large, and 7 of 36,000 awkward intervals then fell back to ADMM.

Entries: [bids](decisions/bids.md), [auction](decisions/auction.md), [privacy](decisions/privacy.md).

## 3. Every limit gives way by a few watts

Our checks showed that a dispatch was *an* optimum. But where load ends exactly on a step of an offer curve, every price between the two steps is optimal. A leader that only
chose where its solver started could publish $300 for $35, which was worth $5.4M an hour, and the dispatch was sealed. Round numbers and ramps make such exact fits common.

| option | outcome |
| --- | --- |
| Do nothing. | A leader moved a price in 432 of 4,000 intervals of round numbers.† |
| Witnesses solve again, and sign only the same bytes. | A leader that treated reports as late still moved 73 to 107 of those. On another processor only 7 updates of 1,225 matched.† |
| Add a little load that responds to price. | Not built. To pin a cent it must give twice the MW by which a dispatch may miss. |
| **Let every limit give way by 5 to 20 W.** | Nothing fits exactly, and no price moved in 10,000 intervals. |
| A tenth of that. | A price moved in one interval of 10,000. |
| Ten times that. | Some prices that had been unique moved by two cents.† |

The amounts follow from a public rule, so the checks that we already had now leave the leader no price to choose. We found no rule that costs no accuracy: four of
52 stressed grids with hard limits miss the exact problem's prices, by $0.02 to $1.79.†

**We guessed wrong** that an island's balance could be checked at the bus whose angle is zero. A leader can shift all the angles so that none is. The regions now add up
their injections along a spanning tree of ties. And our first rule gave some twin circuits the same amount, so that a leader could choose which of the two to price.

Entries: [unique-prices](decisions/unique-prices.md), [sums](decisions/sums.md), [attack-money](reviews/attack-money.md).

## 4. Rounds that lead nowhere end in a central solve

An agent that never lets the rounds converge cannot be told from the honest regions that it keeps moving. One such agent could stretch a warm interval to 52 rounds, and answer
each of them a second late. Some last step must therefore demand everything. We built two designs. In one, the regions disclose all their data after ten steps of bids, and the leader solves the whole
problem. In the other they only bid all their offers and lines, and nobody solves centrally.

| † | before | **with a central solve** | without |
| --- | --- | --- | --- |
| most rounds of a warm interval | 52 | 12 | 13 |
| an agent stalls for as long as it may | 33.8 s | 16.4 s | 9.6 s |
| honest regions that then send all their data | all | all | none |
| of 20,000 intervals with absurd loads, those that leave out an honest region | | 0 | 23 |

Doing without is faster, and shorter by 251 lines. **We kept the central solve,** because the other design left honest regions out. In a central solve the witnesses can run each
region's own checks before it is asked to sign, and without that another's absurd figures can spoil its rounding. Nor does bidding everything extend to N-1, since nobody can list every pair.

**We guessed wrong** that doing without would at least keep the regions' data private. One agent can bid for the whole pool's load and offer as much. That drew out 68 to 100% of
the others' hidden offers, with nobody named.† So the documents say plainly that offers are not secret from the replicas.

That solve first played the ordinary rounds on copies of the regions, so one region could make it endless. It is now an interior-point method on the whole network.

Entries: [one-clock](decisions/one-clock.md), [central-solve](decisions/central-solve.md), [hostile-regions](decisions/hostile-regions.md), [bounded-solving](decisions/bounded-solving.md), [attack-time](reviews/attack-time.md).

## 5. N-1 is screened by regions and replicas, and checked at the seal

A pool of 10,000 buses has over a hundred million pairs of a branch and an outage, of which about forty bind. Nobody has the whole network, and yet the seal must show that
every pair holds, even if all the replicas lie.

| question | what lost | what we chose |
| --- | --- | --- |
| Who finds the pairs that bind? | Regions ask for one another's flows. That hides more, but by our count takes three or four rounds to add one pair. | A region screens its lines against one another, and the replicas screen the rest. |
| What is an agent shown before it seals? | Every outage with its factors, which is 0.4 to 1.6 MB for each agent.† | Each region's outages, the strongest first, as far as a bound says that they could matter. |
| Are pairs found afresh in each interval? | Yes, which takes 3.9 warm rounds.† | They are carried over, which takes 2.3.† |

A warm interval at 400 agents takes 1.1 s. The price is that the replicas see line flows, from which they can work out loads. Each replica also keeps the inverse of the reduced network,
which is 79 MB at 400 agents and would be 8 GB at 4,000. So N-1 is practical up to about a thousand agents.

**We guessed wrong** that the reduced network could be sent again until it was acknowledged. On thin links a new pool then sent up to 1.8 GB, and two first intervals of six were refused.
We also meant to stop a region from flooding the pool with pairs by bounding its flows. But ordinary flows of 1,000 MW cost 31 s too, and the cure was to cut the work that one round may take.
Format 3 let go of the pairs that stalled a solve. Format 4 prices every pair or refuses the interval, and each region pledges to bound its capacitors.

Entries: [pairs](decisions/pairs.md), [crowded-auctions](decisions/crowded-auctions.md), [no-limit-let-go](decisions/no-limit-let-go.md), [compensation-bound](decisions/compensation-bound.md).

## 6. BLS signs the rounds, and MuSig2 the dispatch

Before it acts on an update, an agent must know that the others were sent the same. With 400 agents, that is cheapest if their signatures can be combined into one.
BLS signatures can be combined from whichever agents answer first. MuSig2 must know its signers in advance, but its result is an ordinary Ed25519 signature. We built three rivals to
BLS, and ran them all on real processes.

| a warm interval of ADMM rounds, at 400 agents | 40 ms round trips | and 1% of messages 500 ms late |
| --- | --- | --- |
| **BLS** | 1.80 s | 5.18 s |
| MuSig2 in every round | 1.76 s | 9.07 s, or 5.27 if witnesses pass on the shares |
| every agent tells every other directly | 1.53 s | 4.81 s |
| no check at all | 1.08 s | 4.13 s |

So catching liars costs 0.7 s of 1.8. MuSig2 saves no time, and any agent could force it to start a round again. Telling one another directly is 15% faster, and would be the
quicker design for a pool of 40. But 400 agents would need 79,800 links, and every operator would have to accept connections from every other. **BLS stays for the rounds.** The dispatch needs every
agent anyway, so it is sealed with MuSig2, which OpenSSL can check.

**We guessed wrong** that BLS would take nine times the processor time. In the whole system it took 9% more. We also expected the direct design to be hopeless, and had not counted the hop that it saves.

Entries: [attestation](decisions/attestation.md), [signatures](decisions/signatures.md).

## 7. A seal binds nobody, and a quorum commits

At first the seal was the step that could not be undone, and it needs every agent. Once some agents had sealed and one had failed, nobody could tell whether a seal existed. That design
was safe, but seven kinds of fault stopped the pool until a person acted. Most of them had that one cause, and one was as ordinary as a full disk while a replica was away.

| option | outcome |
| --- | --- |
| Patch the rules among the replicas. | Any rule among three must either wait for a silent one or trust it. |
| Run CometBFT among the replicas. | It decided in 57 to 68 ms with four. But on three sites some site holds two, and with two away it decided nothing in 20 s. |
| Run such an engine among the agents. | Not built. Every voter hears every vote, which is the quadratic cost that we set out to avoid. |
| Let the next interval commit the last. | Not built. The answer would come five minutes late. |
| **Let the agents' certificates decide, under Tendermint's lock.** | No step that binds needs any particular party, and it adds no round trip. |

The seal now only shows that a dispatch is optimal. A confirming round then commits it, with a quorum of agents and a majority of replicas. The price is that a seal alone no longer
means "saved": an interval may have several.

**We guessed wrong** that a voter may lock on any certificate that it sees, and that it does not matter who sends a lock. Either lets one liar spoil each of an honest leader's tries, for ever.
Each is now a case that [the formal model](../model) must find.

Entries: [settling](decisions/settling.md), [turns](decisions/turns.md), [blank-voters](decisions/blank-voters.md); the design that lost is in [saving](decisions/saving.md).

## 8. Raft copies history, and decides nothing

*Format 3 [dropped Raft](decisions/one-way-to-commit.md), which only paced the copying. Every peer still feeds every other.*

We wanted to run on an existing engine wherever one could serve, and Raft is the usual one for replicated servers. But Raft trusts its peers. In our test, one liar had honest replicas commit two dispatches
at one index. So the most that it can do here is to copy outcomes that signatures have already committed, to a replica that has missed them.

| † | our own fetching | Raft, from the leader | **Raft, from every peer** |
| --- | --- | --- | --- |
| one replica is gone, and another's disk is empty | 2.1 s | stops, 15 times of 15 | 2.1 s |
| a lying leader sends no history | 4.3 s | fails, 10 times of 10 | 0.6 s |
| copying 1,000 dispatches, with three replicas | 6 to 7 s, 51 MB | 5 to 6 s, 51 MB | 8 to 9 s, 98 MB |

Raft as it is usually run has one source, and ours may be a liar or an empty disk. So every replica feeds every other. **That is neither the faster nor the smaller design.** We chose it so that finding a
log's end, pipelining and resending are a well-kept library's work.

**We guessed wrong** that the library could be handed a peer's messages. One frame of 8 MB allocated 1 GB and killed a replica, so it now sees none of a peer's bytes. And our benchmark's first
liar hardly lied, which gave a flattering 6 s where the true figure is 9.

Entries: [mesh](decisions/mesh.md), [replication](decisions/replication/README.md), [ledger](decisions/ledger.md).

## 9. Only a signer signs, and it never reuses a round number

Two signed headers for one round convict a leader. So an honest leader must never sign a round's number twice, even if it has restarted with an old disk and has forgotten what it signed.

| option | why not |
| --- | --- |
| Put a random number in each header, drawn at each start. | We built this first. A liar just changed that number for its victim, and left no proof. |
| Write each round's number down before signing. | An old disk forgets it. |
| Ask the agents which numbers are used. | They cannot know of a header that only a liar saw. |
| Lead nothing in the interval in which one restarted. | After a power cut nobody could lead. |
| **Give each turn its own range of numbers, and jump to it after a restart.** | Chosen. |

Rules such as this once lay among 274 methods that could touch a secret key, so an auditor had to read every timer to trust them. Now one package of about 1,000 lines holds the keys and the rules,
and the rest of the program can only ask it. A test asks real signers for anything in any order, with crashes and old disks, and notices the removal of each of 41 rules.

**We guessed wrong** that a uniformly random caller would do for that test. It passed, looked busy, and missed 11 of the 41, since several need a restart that is followed by the very same number.
Our first ranges also let an old disk and one liar together frame an honest replica. And a liar escaped by giving each victim another number, so in format 4 two headers of one turn on one parent convict too.

Entries: [signer](decisions/signer.md), [signed](decisions/signed.md), [round-numbers](decisions/round-numbers.md), [one-parent](decisions/one-parent.md), [naming-limits](decisions/naming-limits.md).

## 10. An absent region leaves a stand-in, which agents audit at random

Power still flows through a region whose agent is silent, and its lines must stay within their limits. So with each dispatch it leaves a stand-in: its Ward equivalent, its injections, and its lines'
limits as bounds on the boundary angles. Somebody other than the replicas must then check that region's part of each dispatch, since they may all lie.

| who checks an absent region | outcome |
| --- | --- |
| every agent | With 26 of 400 absent, an interval took 36 s on thin links. |
| its neighbours | It may have none that is honest and present. |
| a panel that the roster fixes | The leader calls the panel's honest members absent. |
| a panel drawn from the dispatch's digest | The leader tries digests until one suits it, which one in 65,000 does. |
| **agents that draw in secret, once the digest is fixed** | That interval takes 9 s. |

The price is one more round trip, and a guarantee that has become a probability. Even with every replica and just under a third of the agents dishonest, a wronged region escapes notice once in a
million tries at most. No agent checks more than 14 regions, in a pool of any size.

**We guessed wrong** that the stand-ins were the bulk of an audit. They were 1.0 kB of 6.7, and most of the rest showed that figures belong to the digest. We also had every agent draw at least one region, which sent a lone absent
region of 900 buses to all 400 agents, and took 134 MB. And we opened the ties of a region that had left no stand-in, which dispatched another grid. In format 4 each member enrols one.

Entries: [stand-in](decisions/stand-in.md), [audits](decisions/audits.md), [short-audits](decisions/short-audits.md), [curtailment](decisions/curtailment.md), [split-of-a-curtailment](decisions/split-of-a-curtailment.md), [enrolled-stand-ins](decisions/enrolled-stand-ins.md).

## 11. A few time limits, which add up

There were 65 time limits, and they excused one another. A leader could keep a witness busy with trial solves, which stopped that witness's watch, and so have every interval refused.†
Nobody could say why an interval fitted its deadline. We cut them to fifteen, and [a test adds up the worst case](../docs/protocol.md#the-sum). An agent has a chess clock, and a leader has a fixed share of the interval.

| a leader's share | outcome |
| --- | --- |
| It stops while there is a good excuse.† | Whoever can invent the excuse has no limit. |
| A share of the time that is left. | Not built. A late turn could not hold a slow region's last two answers. |
| 14 s at first, and then 10 s. | With five replicas, a pool whose every solve takes 3 s was refused. |
| 10 s, plus twice the long solves of the turn before. | A pool whose solves take up to 6 s is saved, where 12 s had once passed. With a hostile leader, only 3.25 s. |
| **A last call: a leader finishes the dispatch that it has begun, and begins none that it cannot finish.** | Solves of up to 12 s are saved, or 6 s with a hostile leader. |

The worst hostile agent that we then played took 21.5 s, against an aim of 20. Our first sum had no margin, and took solves and audits to be free. The last call paid for those,
but a pool of under ten agents needs a deadline of 117 s for the sum to hold.

**We guessed wrong** that a longer second share would cost nothing, since a liar cannot lengthen its own turn. But it need only lead after a slow honest turn. We also first charged an agent heavily for declining
a dispatch, and an honest one whose clock leapt for a moment was left out after 0.56 s.

Entries: [time-limits](decisions/time-limits.md), [last-call](decisions/last-call.md), [lag](decisions/lag.md), [attack-time](reviews/attack-time.md#a-longer-second-share-was-tried), [attack-rounds](reviews/attack-rounds.md).

## 12. A check must be shown able to fail

Reviews showed that our tests passed too easily. The simulator passed runs in which one party halted the pool, because its referee asked for progress only once the faults were over. And nine checks
were removed with no test failing, because in a whole pool a second party checks the same thing again.

The referee now asks for progress while a fault lasts. It judges refusals and prices by a linear program of its own, since with the product's solver one mistake would pass both. We then planted 15 bugs. Nine were caught at
once, and five more only after we had mended attackers that stopped halfway. For the last we have no attack.

| to show that each check is tested | outcome |
| --- | --- |
| Keep a patch for each planted bug. | It covers only what someone thought of, and a rewrite removes the code that it patches. |
| **Find the checks by parsing, and compile once with a switch in each.** | 996 checks are removed in turn, in 58 s on 8 cores. |

At first, two packages' own tests missed the loss of 176 of their 316 conditions.

**We guessed wrong** that random faults would find what matters. 2,800 seeds passed while two well-timed attacks could make honest agents look late, and reading found both. We also once took a failing seed for rounding, and changed
the referee to allow it. A second reader showed that the product was at fault, and we took the change back.

Entries: [referee](decisions/referee.md), [mutants](decisions/mutants.md), [simulator](decisions/simulator.md), [changed-tests](reviews/changed-tests.md).
