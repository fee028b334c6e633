# Large reports cross a thin line once

## The problem

[Over real TCP](utility-links.md) a pool's first interval was refused with no fault: 40 regions of `tieline synth --seed 7`,
five replicas, and agents on 1.5 Mbit/s. The drill shows the same at round trips of 50 ms. It was refused after 64 rounds,
and the next interval took 34.7 s and 42 rounds, where 12 do on a fast line.

The largest region's cold report is up to 90 kB. Five copies are 2.4 s of its line, and a round waits 0.3 s. So the rounds went on
with old reports, which takes many more of them, and each made the region send more. Its `Lines`, also sent five times and
behind everything else, never got through, so its result could not be read.

## Decision

**What is large crosses the agent's line once, and the replicas pass it on.** [protocol.md](../../docs/absence.md#large-reports) has
the rules. They are all in the state machines, so they need no knowledge of the line's rate, and the simulator runs them.
Small messages still go to every replica, since that hides one slow link at no cost.

[We had rejected this](sending-once.md), because a leader could keep a report from the witnesses, who would then call the region
late. The answer is that a witness which is kept waiting asks the agent, and that the agent's slack covers all the waiting that faulty
replicas can cause. A hostile agent can claim that slack too. So it goes by the enrolled territory, and shrinks to the usual slack when the pool hurries.

| that drill, three runs, judged | cold | the next interval |
| --- | --- | --- |
| before (one run) | refused at 56.2 s, 64 rounds | 34.7 s, 42 rounds |
| after | 6.0 to 6.1 s, 12 rounds | 2.3 to 2.4 s, 6 rounds |

The simulator has a smaller case: seven regions, of which one has reports of 72 kB and lines of 347 kB, on 1 Mbit/s. Each row
takes one part of the design away. Times are simulated, for three replicas / five, with plain rounds. The rows were measured as the
design grew, so they also differ in small ways.

| | a cold interval | the same, if the line shrinks to a sixth for 2 s |
| --- | --- | --- |
| **all of it** | 7.8 / 7.5 s, in 11 / 10 rounds | 10.5 / 11.5 s |
| a copy to every replica, as before | the region is left out | |
| reports passed on, but every replica asks for the lines | the region is left out | |
| the leader does not wait for a large report | 9.6 / 8.1 s, in 15 / 11 rounds | 22.6 / 32.3 s |
| it waits only for the time that one copy takes | 7.8 / 8.1 s | 12.0 / 33.9 s |
| a copy that is no longer needed is not withdrawn | 7.8 / 7.5 s | 17.5 / 12.6 s |

There, as many replicas as may be faulty, passing on no report, make the interval take 17.1 / 17.6 s. Passing on no lines, they make it
17.1 / 25.6 s. Nobody is left out. A large region that is always as late as it may be, and never settles, makes it 40.3 s.

We did not build these:

- **The leader's copy first, by priority on the line.** All five copies would still be sent, so the line would stay full and the
  lines would starve. And without `uplink_mbit_s` the queue is in a router, where we have no priorities.
- **A share of the line for `Lines`.** Once the reports leave it idle between rounds, they need none.
- **Smaller reports.** Most of one is its slopes, which change in every round of a cold start and must not be rounded.

## Wrong guesses

- **We thought that asking for a copy was harmless.** After one late report the witnesses' copies shared the line with the next, which
  was then late too, and so on to the end of the interval: rounds of 1.45 s, twice as long as they need be. Hence the last column above.
  Two things end that. A witness that gets the report after all has its copy withdrawn, and the leader does not run ahead of a large report.
- **The agent cannot withdraw old copies by itself** when it makes a new report. A leader could then run rounds so quickly that no copy
  ever reached the witness that it starves.
- **At first an agent sent every copy again once the pool hurried.** A small region that was slow and never settled could then draw an interval
  out to that point, and so have the large one left out.
- **At first the leader waited long only for a report that had been announced to it.** But an announcement can be stuck behind the last report,
  or on a broken link. With the region cut off from the first of five leaders, the interval was refused. Always waiting saves it in 34 s, and is simpler.
  It cost a large region that was a second slow 0.5 s of 8.6 in a warm interval, or nothing with five replicas.
- **The drill's double signer stopped lying.** It replaced the witnesses' copies, and a large report has none. Few of the simulator's grids
  have a large region, so we found this by running its tests with every report counted as large. So run, 200 seeds of each of three campaigns passed.

## What is left

A copy must cross the line in about a second. If it takes longer the witnesses ask for theirs in every round, and a cold start may again
take too long. [The deployment guide](../../docs/deployment.md) asks for half that.

The `Equivalent` still goes to every replica, once for each change of topology.

## Absent regions in a very large pool

With one region in fifty absent, an agent's bytes for each round grew up to 1.65 times from 400 agents to 4,000. No message had grown
like that. They were being sent again. An auditor asked the next replica after 0.3 s, and in a large pool on a busy machine the first has not
answered by then. The wait now grows with the pool, by half a millisecond for each agent, up to the slack.

These are single drills on 8 cores, where 2,000 agents are twice as crowded as 4,000 on 32. Figures are for each agent, in the interval with the absent regions.

| agents | exhibits | their kB | copies of the `Final` | kB in all | rounds | seconds |
| --- | --- | --- | --- | --- | --- | --- |
| 400 | 1.0 | 4.3 | 1.0 | 37 | 6 | 5.3 |
| 1,000 | 1.0 | 6.7 | 1.0 | 44 | 7 | 5.7 |
| 1,600 | 1.3 | 8.7 | 1.0 | 49 | 7 | 6.3 |
| 2,000 | 4.7 | 39.7 | 2.6 | 104 | 9 | 12.7 |
| **2,000, with the longer wait** | 1.1 | 9.0 | 1.1 | 49 | 6 | 7.7 |

One exhibit is still larger in the larger pools. Its Merkle paths are longer, and other regions were absent. We have not told those two apart.

**An agent's memory.** Adding up the seal's keys held a table of 1.5 kB for each at once, which is 6 MB among 4,000. It now takes 128 at a
time. An agent also allows itself 8 MB of garbage in place of 12.

With both changes and with bids, one drill of each size on a busy 32-core machine, not judged:

| | 400 agents | 4,000 | growth |
| --- | --- | --- | --- |
| bytes for each agent and round, in a clean warm interval | 7,038 | 7,151 | 1.02 |
| with one in fifty absent | 9,865, in 3 rounds | 12,207, in 5 | 1.24 |
| seconds of that interval | 5.2 | 10.3 | |
| one agent's peak memory | 29 MB | 47 MB | |

The 1.24 has no room to spare. The larger pool's interval had two dispatches, and so twice the bytes in all. And with so few rounds the
figure mostly measures what is sent once: the `Final` and the exhibit, whose Merkle paths grow with the pool.

## The details, in format 3

An agent's link may carry only 1 Mbit/s, so [what is large crosses it once](../../internal/protocol/limits/large.go). A report of over 19 kB, or 9 kB with five replicas, goes only to the leader, which passes it on.
The agent tells every replica its size, and a witness that is kept waiting asks for its own copy. The agent is not charged for that time, so replicas that pass nothing on cannot make it late.
A size counts only if the region's enrolled equipment explains it, and earns no time once the pool hurries.

A region's description of its lines is sent once for each topology, and gets up to 15 s in an interval. Replicas that have all restarted get their whole copies of a large report one at a time, within the same 15 s.
How much a region has to say depends on prices, which others move. So that nobody can [swell its report](swelling.md) until it is late, a large answer leaves out what it
repeats, and adds no more than the link carries within the allowed delay. Where it is shorter, a report gives the region's [mesh](../../internal/power/model/placing.go) of lines, and the replicas work out its shift factors.
