# A utility's links, on separate machines

## The problem

On separate machines with capped lines, commit `bfefb97` saved nothing once a large region or a site was
absent. The mending ([outbox](outbox.md), [audits](audits.md), [sending-once](sending-once.md)) was measured
in the drill, which has no loss, no slow start and one clock. So someone who had written none of it ran the
old rows again over real TCP, with [bench/machines/links](../../bench/machines#capped-lines-and-lost-sites).

**Of 406 intervals, 404 were saved, among them all 158 that had a fault.** The two that were refused had no
fault. Both were the first interval of 40 agents on 1.5 Mbit/s with five replicas, and led to [a change](large-reports.md).
**[After it](#after-the-change), all 358 intervals were saved.** The sections before that one are of the first runs.

## The set-up

There were 44 wall-clock pools on 142 virtual machines. Sites A and B were 20 ms apart, B and C 50, and A and
C 80, with 5 ms of jitter and 1,500-byte packets. Every machine lost the stated share of what it sent, inside
a site too. Regions were dealt to the sites in turn, and five replicas were placed two, one and two. The client
was on B. The grid was `tieline synth --seed 7`: 9,000 buses, whose largest region has 814 of them among 40
regions and 159 among 400.

Each party was a process with a capped line of its own, BBR, and `uplink_mbit_s` set to its cap. Replicas were
on 100 Mbit/s and four cores. Agents ran 27 to four cores, or 7 to two. Times run from the opening until a
client had read and verified the outcome. Meanwhile a second client read every replica two to five times a second.

**The figures are noisy, and the old ones are not quite like for like.** Traffic went through tunnels that use
the machines' own cores, and processors may differ by a factor of two. Two or three pools often shared their machines, with
their openings at least 17 s apart. The old runs had three replicas and another harness.

## No fault

Seconds, as median / worst (count), of warm intervals.

| 40 agents | `bfefb97` | 3 replicas | 5 replicas | period | commit |
| --- | --- | --- | --- | --- | --- |
| distance only, no caps | 1.7 / 2.1 (5) | 1.4 / 1.8 (8) | 1.3 / 1.7 (8) | 15 s | `96ff2c5` |
| 10 Mbit/s, 0.1% loss | 2.5 / 4.0 (8) | 1.4 / 1.9 (6) | 1.8 / 2.5 (6) | 45 s | `a102ee7` |
| 10 Mbit/s, 1% loss | 4.8 / 5.3 (8) | 2.8 / 3.3 (9) | 3.3 / 4.6 (9) | 60 s | `831f0dd` |
| 1.5 Mbit/s, 0.1% loss | 12.9 / 15.6 (4) | 2.2 / 3.9 (6) | 2.4 / 3.4 (5), **after a refusal** | 45 s | `a102ee7` |
| 1.5 Mbit/s, 1% loss | 1 of 4 saved | 3.5 / 4.9 (9) | 5.0 / 7.0 (8), **after a refusal** | 60 s | `831f0dd` |
| 10 Mbit/s, 1% loss, replicas' disks at 100 operations a second | 4.0 / 4.9 (8) | 2.9 / 4.5 (9) | 3.5 / 5.1 (9) | 20 s | `96ff2c5` |
| 10 Mbit/s, 1% loss, after minutes of idleness | 3.5 / 6.2 (3) | 2.4 / 2.9 (3) | 3.3 / 3.6 (3) | 180 s | `831f0dd` |

| 400 agents, with the same periods and commits | `bfefb97` | 3 replicas | 5 replicas |
| --- | --- | --- | --- |
| distance only, no caps | 1.7 / 1.9 (5) | 1.5 / 1.8 (8) | 1.4 / 1.8 (8) |
| 10 Mbit/s, 0.1% loss | 3.5 / 3.9 (12) | 2.8 / 3.8 (6) | 3.0 / 4.3 (6) |
| 10 Mbit/s, 1% loss | 4.1 / 4.5 (6) | 3.7 / 3.9 (9) | 4.2 / 5.3 (9) |
| 1.5 Mbit/s, 0.1% loss | 3.8 / 4.4 (6) | 2.9 / 3.1 (6) | 3.4 / 4.5 (6) |
| 1.5 Mbit/s, 1% loss | 4.3 / 6.5 (6) | 3.6 / 3.9 (9) | 4.3 / 4.6 (9) |
| 10 Mbit/s, 1% loss, slow disks | 3.6 / 5.2 (6) | 4.1 / 4.6 (9) | 5.2 / 5.9 (9) |
| 10 Mbit/s, 1% loss, after minutes of idleness | 4.4 / 4.7 (4) | 3.7 / 4.1 (3) | 4.4 / 4.7 (3) |

The deadline was the period, or 60 s if that is less. A pool's cold first interval took 2.3 to 6.3 s, except
with 40 agents on 1.5 Mbit/s:

| cold, 40 agents on 1.5 Mbit/s | 3 replicas | 5 replicas |
| --- | --- | --- |
| 0.1% loss | 20.2 s, 32 rounds | **refused** at 41.2 s; the next took 24.7 s |
| 1% loss | 21.4 s, 31 rounds | **refused** at 56.3 s; the next took 24.2 s |

## Faults

These had 400 agents on 10 Mbit/s and a deadline of 60 s. The loss was 1%, where the old runs had 0.1%. About
half of each row is from `831f0dd` and half from `96ff2c5`. Cuts were silent, struck between 5 s before the opening
and 3.6 s after it, and lasted until 45 s after it.

| | `bfefb97` | 3 replicas | 5 replicas |
| --- | --- | --- | --- |
| the leader silently gone | 4.4 / 5.0 (6) | 5.6 / 6.6 (8) | 5.3 / 5.8 (8) |
| all replicas without power for 6 s | 10.0 / 11.0 (3) | 11.3 / 16.0 (5) | 11.5 / 12.6 (5) |
| one region of 15 buses absent | 9.0 / 15.2 (3) | 8.4 / 9.1 (7) | 8.2 / 9.2 (7) |
| the largest region absent | 0 of 2 saved | 9.2 / 11.5 (7) | 10.0 / 20.0 (7) |
| 26 regions absent | 0 of 2 saved | 9.6 / 21.8 (7) | 9.3 / 12.3 (7) |
| site C lost: 133 regions, and one replica of three or two of five | 0 of 3 saved | 11.0 / 17.6 (9) | 13.7 / 16.2 (9) |
| A and C cut from each other, both reaching B | 26.9, 28.4, 5.1 | 8.7 / 14.5 (9) | 11.7 / 22.2 (9) |
| one replica away, and another without power for 6 s | | 10.7 / 10.8 (3) | 4.2 / 5.3 (3) |
| the same, but it comes back with an empty disk | | 10.6 / 10.7 (4) | 4.3 / 4.9 (4) |
| 27 agents without power for 4 s; none was absent | | 9.5 / 10.0 (3) | 10.0 / 11.6 (3) |

Regions that were gone before the opening cost little: those ten intervals took 3.8 to 6.8 s.

**A 2 s outage made nobody absent.** It struck a whole site, or 26 regions of 400, or 10 of 40. The loss was 1%.

| | 3 replicas | 5 replicas |
| --- | --- | --- |
| 400 agents on 10 Mbit/s | 5.0 / 6.4 (9) | 5.6 / 6.5 (9) |
| 400 agents on 1.5 Mbit/s, a deadline of 30 s | 5.7 / 6.0 (4) | 6.6 / 6.8 (4) |
| `goc10000-40-thin`: agents on 1.5 Mbit/s, replicas on 20, a deadline of 30 s | 6.9 / 9.9 (4) | 8.6 / 9.0 (4) |

The last pools' cold intervals took 9.2 and 11.8 s, and their one clean warm interval 4.8 and 6.5 s.

Seven of the 158 faults struck so late that the interval was all but settled, and are counted all the same. To lose
power, the processes were killed behind a cut line, and the machine then dropped its unsynced writes. That second
step was missed in one interval of each pool for the agents, and came 20 s late in one for the single replica.

## The promises

[The outside check](../../check) held all 44 records to its promises, and none was broken: every outcome genuine, one
outcome an interval, an unbroken chain, no read that went back, and every replica serving every outcome at the
end. The judge passed all 404 dispatches, and `tieline verify` accepted them. No replica held a proof against
anyone, no region was absent unless it had been cut off, and no process crashed. That check expects nothing of a
pool's first 12 s, so it is the harness's own report that fails the two refusals.

A replica's memory peaked at 312 MB and an agent's at 55 MB, or 72 MB in the two pools that refused.

## What was still wrong

**A cold interval can be refused on a thin line.** The drill shows the same, with no loss: that grid in 40 regions,
five replicas, `agent_mbit_s` 1.5 and round trips of 50 ms. In 70 s the largest region sent 9.5 MB of reports, and
had 450 kB of them queued. A cold report is some tens of kB, and five copies of it take a second or two of the line.
Three things follow, as we read the logs and counters:

- The quorum runs a round every half second without the four largest regions, so the optimiser works on old reports.
  It needs over 30 rounds where 12 do on 10 Mbit/s, and each round makes those regions send more.
- Their topologies wait behind the reports, so their results cannot be read and they are left out. A pool's first dispatch may leave nobody out.
- Near the deadline a leader's turn shrinks to a second or two, which is less than one such report takes.

[large-reports.md](large-reports.md) has the remedy.

The rest only cost time. The first two have [since been fixed](time-budget.md).

- **A region that falls silent in the final round can cost two patiences** (20.0 and 21.8 s above). In one case the
  next leader had not itself left the region out, and waited again. In the other some regions had given their shares of
  the seal, and were missed only in the next round.
- **A leader that can reach no quorum keeps its turn until it counts as stalled,** which was 8 s of the 22.2.
  From C, with A cut off, it reached 266 agents of the 267 that it needed.
- **A client can be slow to notice that the replicas have lost power.** One dispatch was saved at 10.9 s and read
  at 16.0. Its long poll probably sat on a dead connection, which only TCP's keepalive tests.

## Not run

Every row of the two old tables was run, with three replicas and with five. We did not run the fault rows at the
old 0.1% loss, nor with 40 agents or on 1.5 Mbit/s, apart from the 2 s outages. Nor did we run the old table of
4,000 and 8,000 agents, CUBIC, an old disk, or any liar. With nine intervals a row at most, the worst is no estimate of the slowest 1%.

## After the change

We ran every row of the two old tables again once [large reports were passed on](large-reports.md): 66 pools on 96 machines, with the
same sites, grids and harness. **All 358 intervals were saved, 126 of them with a fault.** No region was absent unless it had been cut off
for more than 2 s, and nobody was named. The outside check, the judge and `tieline verify` passed every record.

Up to ten pools shared their machines at a time, with their openings as little as 2 s apart, so these figures are noisier than those above.
Agents ran 27 or 34 to four cores. The replicas of most pools of 40 had two cores. The power cut was a kill behind a cut line, which keeps unsynced writes.

Most pools ran `18f2355` but for three unrelated commits, with plain rounds. While they ran, the simulator showed [two faults in it](large-reports.md#wrong-guesses),
which concern a hurried pool and the leader's wait. Rows marked * had those mended.

| cold, 40 agents on 1.5 Mbit/s | 3 replicas | 5 replicas |
| --- | --- | --- |
| 0.1% loss (three of each five *) | 5.4 / 5.6 (5), from 20.2 | 5.9 / 6.0 (5), from **refused** |
| 1% loss | 6.3 / 6.7 (4), from 21.4 | 7.7 / 8.0 (4), from **refused** |
| 1% loss * | 6.3 / 6.6 (4) | 7.1 / 7.3 (4) |
| 1% loss, with bids * | 5.2 / 5.6 (3) | 5.2 / 5.5 (3) |

Each took 12 rounds, or 9 with bids.

| warm, no fault | 40 agents: `bfefb97` | 3 replicas | 5 replicas | 400 agents: `bfefb97` | 3 replicas | 5 replicas |
| --- | --- | --- | --- | --- | --- | --- |
| distance only, no caps * | 1.7 / 2.1 (5) | 1.1 / 1.5 (5) | 1.3 / 1.6 (5) | 1.7 / 1.9 (5) | 1.5 / 1.8 (5) | 1.8 / 2.3 (5) |
| 10 Mbit/s, 0.1% loss | 2.5 / 4.0 (8) | 1.3 / 1.7 (5) | 1.7 / 2.4 (5) | 3.5 / 3.9 (12) | 2.8 / 3.5 (5) | 3.5 / 3.9 (5) |
| 10 Mbit/s, 1% loss | 4.8 / 5.3 (8) | 2.4 / 3.4 (5) | 3.3 / 4.2 (5) | 4.1 / 4.5 (6) | 4.1 / 4.5 (5) | 4.1 / 4.6 (5) |
| 1.5 Mbit/s, 0.1% loss | 12.9 / 15.6 (4) | 1.7 / 2.3 (9) | 2.0 / 3.2 (9) | 3.8 / 4.4 (6) | 2.6 / 3.7 (5) | 3.0 / 3.7 (5) |
| 1.5 Mbit/s, 1% loss | 1 of 4 saved | 2.8 / 3.3 (8) | 3.4 / 4.2 (8) | 4.3 / 6.5 (6) | 3.9 / 4.4 (5) | 3.9 / 4.3 (5) |
| the same, with bids * | | 1.3 / 1.5 (3) | 1.1 / 1.3 (3) | | | |
| 10 Mbit/s, 1% loss, slow disks (* for 40) | 4.0 / 4.9 (8) | 2.7 / 3.3 (5) | 3.0 / 4.1 (5) | 3.6 / 5.2 (6) | 3.8 / 4.1 (5) | 4.3 / 5.1 (5) |
| 10 Mbit/s, 1% loss, after minutes of idleness | 3.5 / 6.2 (3) | 2.7 / 3.0 (5) | 2.8 / 3.7 (5) | 4.4 / 4.7 (4) | 3.9 / 3.9 (5) | 3.7 / 5.8 (5) |

The period was 15 s without caps, 20 s with slow disks and 180 s for idleness. Otherwise it was 60 s for 40 agents and 30 s for 400.

| a fault; 400 agents on 10 Mbit/s, 1% loss | `bfefb97` | 3 replicas | 5 replicas | 3 replicas * | 5 replicas * |
| --- | --- | --- | --- | --- | --- |
| the leader silently gone | 4.4 / 5.0 (6) | 4.8 / 6.3 (5) | 5.8 / 7.0 (5) | 5.1 | 5.4 |
| all replicas without power for 6 s | 10.0 / 11.0 (3) | 11.1 / 12.0 (5) | 11.4 / 12.2 (5) | | |
| one region of 15 buses absent | 9.0 / 15.2 (3) | 7.9 / 9.1 (5) | 7.6 / 9.8 (5) | | |
| the largest region absent | 0 of 2 saved | 7.9 / 10.4 (5) | 8.9 / 10.9 (5) | 9.3 | 9.2 |
| 26 regions absent | 0 of 2 saved | 9.0 / 10.9 (5) | 9.9 / 10.8 (5) | | |
| site C lost | 0 of 3 saved | 10.4 / 12.6 (5) | 10.5 / 14.6 (5) | 10.7 | 11.5 |
| A and C cut from each other | 26.9, 28.4, 5.1 | 12.3 / 14.4 (5) | 12.4 / 18.1 (5) | 13.0, 7.3 | 7.4, 21.6 |
| a 2 s outage of a site or of 26 regions; nobody absent | | 5.5 / 6.0 (7) | 6.1 / 6.7 (7) | 6.1 | 7.3 |

| a fault; 40 agents on 1.5 Mbit/s, 1% loss | 3 replicas | 5 replicas |
| --- | --- | --- |
| a 2 s outage of a site or of 10 regions; nobody absent | 5.3 / 5.9 (5) | 5.4 / 5.8 (5) |
| the same * | 5.2 / 5.5 (3) | 5.4 / 6.1 (3) |
| the leader silently gone * | 4.0, 4.0 | 3.4, 4.9 |
| A and C cut from each other * | 5.4, 7.2 | 6.8, 10.3 |
| those three faults with bids * | 3.9, 3.7, 2.1 | 3.7, 3.3, 2.1 |

Two sites cut from each other is still the slowest fault. No fault struck a cold interval here, and no pool of 400 used bids.
