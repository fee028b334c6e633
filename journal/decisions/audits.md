# Who checks an absent region

## The problem

An absent region cannot check its own part of a dispatch, so every agent was sent, and checked, every
absent region. With 133 of 400 absent that was 546 kB an agent. [On thin links](thin-links.md) the final
round outlasted the leader's turn, and the next leader sent it all again. Yet the check cannot be left
to the witnesses, since the pool promises to save no skewed dispatch even if all of them lie.

## The options

The attacker holds every replica and just under a third of the agents, and may call another third absent.
The first four options were ruled out by arithmetic, and not built.

| who checks a region | why not |
| --- | --- |
| its neighbours | It may have none that is honest and present. |
| a panel fixed by the roster | The leader calls the panel's honest members absent. If others then step in, it goes on down the list. |
| a panel drawn from a digest | With 16 auditors, and half of those present dishonest, one digest in 65,000 suits the leader. |
| enough agents to be sure of an honest one | That is over a third of the pool for each region, so each agent checks half of the absent. |
| **agents that draw in secret, once the digest is fixed** | It costs a round trip, and the guarantee becomes a probability. |

We chose the last. It rules out sending stand-ins
while the rounds run, because the leader would learn the draw while it could still choose its victim.
An agent draws at least one region, so a lone absent region is still checked by all. This is the chance that no honest agent audits a wronged region:

| agents | absent | each agent audits | with all agents honest | with just under a third dishonest |
| --- | --- | --- | --- | --- |
| any | 1 | it | 0 | 0 |
| up to 19 | any | all | 0 | 0 |
| 40 | 13 | 9 | 2 × 10⁻¹⁴ | 7 × 10⁻⁸ |
| 400 | 26 | 2 | 1 × 10⁻¹³ | 4 × 10⁻⁹ |
| 400 | 133 | 14 | 1 × 10⁻¹³ | 3 × 10⁻⁷ |
| 4,000 | 80 | 1 | 4 × 10⁻²² | 7 × 10⁻¹⁵ |
| 4,000 | 1,333 | 14 | 6 × 10⁻¹³ | 8 × 10⁻⁷ |

Those are for small regions. One with more than 2,048 lines times ties goes to only as many agents as keep the chance at one in a million.

**The agent pulls, from every replica.** Had witnesses pushed to whoever seemed late, as they do with rounds,
a thin link would have carried three copies just when it was full. One region at a time from each replica
divides the bytes among their links. With 13 of 40 absent they sent 2.7, 2.7 and 2.5 MB, and no exhibit twice.

At first a later dispatch ended the audit of an earlier one, to bound an agent's load. But a leader could then
stop an agent's audits with one high round number, or make it late for the dispatch that the witnesses held.
Each audit now runs for as long as the agent keeps its dispatch.

**We guessed that the stand-ins were the bulk, and at 400 regions were wrong.** The mean exhibit was 6.7 kB,
of which the stand-in was 1.0 and the openings of the region and its neighbours 5.3. So an audit asks for each
opening once, and draws a run of consecutive regions, which gives each region the same chance as before.

| openings for each region audited, 133 of 400 absent | kB |
| --- | --- |
| each exhibit complete | 5.3 |
| each opening once, regions drawn one by one | 4.0 |
| **each opening once, a run of regions** | **2.1** |

That needs regions with close numbers to be neighbours. If they are not, it is the second row.

## What it does

Single runs of the drill, on 32 cores that other work kept at a load average of 80 to 140. Trust the bytes
more than the seconds. The last column also has topologies sent once, which alone shrinks a clean interval,
and it passed the judge. From the middle column on, the drill gives each replica its `uplink_mbit_s`.

| `goc10000-400-thin` | every agent checks all | audits | and each opening once |
| --- | --- | --- | --- |
| 2: clean | 2.7 s, 12 rounds | 3.5 s, 27 MB | 4.0 s, 22 MB |
| 3: one region falls silent | 5.8 s, 11 rounds | 6.3 s, 28 MB | 6.6 s, 25 MB |
| 5: 26 do | 35.6 s, 38 rounds | 10.6 s, 21 rounds | 8.9 s, 45 MB |
| 8: a replica and 133 do | 19.0 s, 12 rounds | 7.0 s, 10 rounds | 6.1 s, 24 MB |
| 9: they are still gone | 10.8 s, 18 rounds | 5.8 s, 53 MB | 4.2 s, 33 MB |
| a replica's peak memory | | 310 MB | 237 MB |

Clean intervals of 16 to 20 rounds took 32 to 40 MB in that last run.

On `goc10000-40-thin`, the interval with 13 regions cut off took 12.8 s and 23 MB with audits alone, and 9.4 s and
13.7 MB in the end. Its warm clean intervals carry 5.8 to 11.6 MB. The audit is 2 s and 7.9 MB of that, since
each agent draws 9 stand-ins of 29 kB: a small pool has few agents to share the work.

With 80 of 1,000 agents absent and no caps, an interval took 6.2 s and 49 MB, beside 3.8 s and 44 MB for the clean
one before it. We tried 4,000 agents on 8 cores that were shared with other work. The first interval, with nobody
absent, never settled, so that run says nothing about audits.

## A large absent region

Rounding each agent's share up to one region meant that a lone absent region went to every agent. No public workload has very uneven
regions, so we had not seen what that costs: with 400 agents on 10 Mbit/s, cutting off one region of about 900 buses took 12.9 s,
134 MB, and 730 MB in each replica. The odds need only 5% of the agents to look at it.

So a region whose exhibit would pass 16 kB is drawn with exactly the chance that the odds need. The large regions are taken at even steps
through their order of size, which bounds an agent's bytes as well as its count. Small regions stay as they were, since a run of them shares
its openings, and rounding up costs little there and keeps the check certain in a small pool.

`bench/run uneven --seed 1 --samples 1`, on a busy machine, cut off a region of 1,011 to 1,376 buses on each of three grids. That took 6.2 to
6.7 s, and 228 MB in a replica. The bytes were up to 4.4 times a clean interval's, and 3.1 at the median, where we had aimed at 3. The worst run's 30 MB had
23 exhibits of 600 kB, and its other bytes were those of six rounds in place of two. Those 23 copies are what one chance in a million costs.

We also traced why a third of the regions absent costs 2.6 to 2.8 times a clean interval on `goc10000-400-thin`. Each of the 267 agents audits
14 regions at 3.6 kB, which is 14.5 MB beside a clean interval's 8. Nothing is sent twice. Joining the Merkle paths would by our count save a
quarter of that, which is not enough for the aim of twice. We did not buy it with worse odds.

## What else we looked at

- **The interval in which 133 regions return counts about twice the messages.** Some 28,600 of them, 7.5 MB, are
  standings, shares and reports of the two intervals before. They had been written to links that were cut, and
  the drill delivers them when the cut ends. The interval is no slower for them, so we left that alone.
- **The leader sends a fifth of the agents a final round twice** when it takes over 150 ms to send them all,
  because their standings cross with it. That is 0.6 MB.
- **The rounds wait 2.75 s** before they begin without a region that has fallen silent. A shorter wait would save
  part of that, but would waste rounds at every short outage. We did not try it.

## What still grows

Certificates have a bit for each agent, and paths a hash for each doubling. A head's absent regions are a
bitmap of their numbers without its zero bytes: at most a byte for four regions if they are numbered
consecutively, and a few bytes for each absent one if they are far apart. A `Handover` has a signature for each replica.
An amendment has one from over two thirds of the agents, so it does grow with the pool, as the roster that it changes does.

## The details, in format 3

It draws them at random once the dispatch has arrived, so the digest is fixed before anyone knows who will check what. Any replica can send it the stand-in and the boundary values, which it checks against that digest and the one before.
It keeps the stand-in until the interval ends. A later request names the digest of that, and the reply then leaves it out.

The agent sees that the region is held as it last signed, that it balances, that its lines are within their limits, that the prices around it agree, and that its own prices and payments follow from those.
If its island cannot balance, [its held exchange gives way](../../docs/model.md#absent-regions), by [an amount that witnesses and agents check](curtailment.md).

The next dispatch keeps an agent's draw if its figures are the same.

## The guarantee

An absent region is held to every N-1 pair, unless it is [absurd and left unguarded](../../docs/model.md#absent-regions), which the dispatch shows. Only witnesses check that this was needed, and the listed overloads that involve another region.

An absent region cannot check its own part. The leader and every witness do, so within the assumptions nothing is left to chance.
Each agent also [audits a few](../../docs/absence.md#who-checks-an-absent-region) at random, and one honest auditor stops the seal. So **if most replicas are compromised, the guarantee for an absent region is a probability.**
In any pool, the chance that no honest agent audits a wronged region is at most one in a million for one dispatch, and a few in a million for all the tries of one interval.
With 13 of 40 absent and 13 dishonest it is 7 × 10⁻⁸, and for a single small region it is nil. No try is quiet: each lists regions as absent, and an auditor logs a wrong part.
