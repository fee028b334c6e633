# Sending once what has not changed

## The problem

On `goc10000-40-thin` (agents on 1.5 Mbit/s, replicas on 20) a warm interval took 5 to 10 s, and reports
were two thirds of all bytes. A region attaches its result to each report that may be the last, 3.6 times an
interval, and sends that to three replicas. In a warm interval the 40 results came to 1,283 kB and the
reports without them to 91. Of the largest result's 61 kB, 50 were the terms of its stand-in's guards and 3
a copy of its equivalent. Neither changes until a line is switched.

Seconds in this entry come from one 32-core machine that other work kept at a load average of 70 to 170.
They are single runs. Trust the bytes.

## Decision

A result travels without its topology, and a replica restores it from the `Equivalent` and the `Lines`
that it holds. The result signs the digests of the whole boundary and the whole stand-in, which the replica
compares after restoring. So every check of figures runs on the same values as before, and the digests in
a dispatch are unchanged. A proof of contradiction carries the lines. A proof of miscomputation needs none.

| bytes, in a warm interval | whole | abridged | the lines, once |
| --- | --- | --- | --- |
| the largest result of 40 | 60,778 | 6,336 | 66,467 |
| all 40 | 1,282,619 | 181,040 | 1,406,298 |
| all 400 | 705,624 | 233,119 | 266,306 |

The lines are more than any one stand-in uses, since which of several parallel lines binds first varies.
They hold no limits, or a region with dynamic ratings would send them in every interval.

Replicas store a topology under keys of its own, so an interval writes only the abridged stand-ins, and
a replica that restarts need not ask again. They lend each other reports without topologies, and ask for what
they lack. A stand-in that a replica fetches after missing an interval still comes whole.

We did not build these:

- **The terms inside the equivalent.** That is one digest fewer. But the first round would wait for 1.1 s of the largest
  region's line, and a proof of miscomputation would grow by all 1.4 MB.
- **A link that restores full reports,** leaving the state machines alone. An outbox drops frames, so the two ends'
  memories would part, and the drill's proxy would need a third.
- **One copy, which the replicas pass on.** A leader could then keep it from the witnesses, who would call the region late.

## A new topology on a thin line

A replica asks for lines as soon as an opening report names ones that it lacks. They go in the lane behind
all others, while the rounds run. If a result overtakes them, it waits, and the agent's clock stands for as
long as its enrolled territory's lines could take at 1 Mbit/s. A hostile agent can take that time
too, in every interval: some 2 s for 260 buses, and never more than a third of the deadline. With six regions of 500 buses and one's lines held
back for 7 s, the simulator's referee failed the run without this allowance, and passes it with.

## Results in fewer rounds

Results are attached once the mean energy is below a threshold. We tried lower ones on nine workloads, 126
intervals in all, with no network:

| threshold | rounds in all | results for each region and interval: `goc10000-400` | `goc10000-40-thin` | three synthetic grids |
| --- | --- | --- | --- | --- |
| 1e-3, as before | 998 | 4.5 | 3.6 | 2.3 to 2.9 |
| 1e-5 | 998 | 3.2 | 2.7 | 1.9 to 2.3 |
| **1e-6** | 999 | 2.3 | 2.1 | 1.5 to 2.0 |

At 1e-9 the two `goc10000` grids took 5 rounds more in 12 intervals, so we stopped at 1e-6. In the simulator, with one
region 250 ms slow each way, it added 0.05 s to a mean interval of 3.3 s. Asking for results in an exchange of
their own would send each once, but costs every interval a round trip; we did not build it.

## A large pool

**Bytes.** A certificate's bitmap is 500 bytes at 4,000 agents, and an agent may get one from each witness.
Runs of signers are now packed, so it is a few bytes when all sign. What still grows is the Merkle path.

**An agent's memory.** We guessed that the roster and its memos were the 106 MB of one agent among 4,000. They are
under 15 MB. The peak came before the first interval and never moved: `pool.json` is 8 MB, the decoder held it
several times over, and the collector let the heap grow to five times that. An agent now reads a member at a time, and
allows itself about 12 MB of garbage, which brings it to 48 MB. An amendment still rewrites the whole file; we have not measured that.

**A replica's** live heap is about 300 MB at 4,000 agents, and it peaked at 1.8 GB. It now collects sooner in large pools,
as the figure below shows. The 48 MB, the 1.8 GB and 4,800 bytes for each agent and round (5,200 at 400 agents, a little
earlier and in fewer rounds) are from drills that were not judged. At a load average over 300, two cold pools of 4,000 had their
intervals refused, with replicas silent for seconds. On a quiet machine none of three was, and a replica peaked at 1.1 GB
([earlier-figures.md](earlier-figures.md#thin-links-and-large-pools) has later figures).

## What it comes to

`bench/run thin` plays both workloads, and the judge passed every interval. The run before had none of this
entry's changes, nor the [audit](audits.md) that spares agents most absent regions, which accounts for much of interval 5.

| `goc10000-40-thin`, interval | 1 | 2 | 3 | 4 | 5, with 13 absent | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| seconds before | 10.6 | 5.9 | 5.2 | 10.2 | 17.8 | 11.0 |
| after | 7.7 | 3.1 | 2.9 | 4.3 | 8.5 | 4.9 |
| MB before | 28.8 | 15.6 | 11.8 | 27.5 | 39.2 | 32.7 |
| after | 18.0 | 5.9 | 5.5 | 9.1 | 13.6 | 10.8 |

On `goc10000-400-thin` the five clean warm intervals took 2.7, 3.7, 5.9, 4.9 and 4.0 s in that run, and 2.5, 3.2, 4.04,
3.3 and 3.2 s in the next, so **the limit of 4 s is not yet met**. The slowest follows the return of 26 regions and needs 20
rounds. A round takes 0.18 s, of which 0.125 is the wire. The final round takes 0.33 s, of which 0.26 is the leader sending:
each agent's `Final` is 6 kB, with its neighbours' ties and a Merkle path for each. That is where we would look next.

Without caps, `goc10000-400` took 0.65 to 0.89 s a warm interval, and commit `bfefb97` 0.66 to 0.93 s just before, in the
quietest pair of runs. In the other pairs the new one was up to twice as slow, and the load was too uneven to say why.
The agents use about a fifth more processor time than they did, on the confirming round's signatures, on writes and on checking
their own figures. At 40 ms the final and confirming rounds together took 241 ms, and the old final round and seal 232.

## Sizing a link

These rates are for three replicas and 10,000 buses. The times were measured at these rates, on a busy machine.

| pool | an agent's link | a replica's link | a warm interval carries | and takes, at 40 ms |
| --- | --- | --- | --- | --- |
| 40 regions of about 250 buses | 1.5 Mbit/s | 20 Mbit/s | 6 to 11 MB | 3 to 5 s |
| 400 regions of about 25 buses | 10 Mbit/s | 100 Mbit/s | 20 to 38 MB | 2.5 to 6 s |

- **A replica** needs at least 250 kbit/s for each agent, which is the least that we have tried. Set `net.ipv4.tcp_congestion_control=bbr` there:
  distant clients then [read a dispatch four times as fast](many-machines.md).
- **On links that lose packets,** run Linux 6.15 or later everywhere. A lost packet then costs a round trip and 20 ms, [and not 200](loss.md).
  On an older kernel, give the routes to the other parties `rto_min 20ms` with `ip route`, which we have not measured.
- **An agent** needs at least 1 Mbit/s, and enough to send one report in half a second. A report takes up to 4 bytes times the square of the region's
  boundary buses, and more in a pool's first interval. A region of 814 buses sends up to 90 kB, and [1.5 Mbit/s is enough](large-reports.md) for that.
  One of 15,000 buses sends about 3 MB an interval, and needs 10 Mbit/s.
- **After switching a line,** a region also sends about 9 bytes for each pair of a line and a boundary bus. The pool [allows up to 15 s](../../docs/absence.md#who-is-left-out) for that, which
  is enough for 0.9 MB on 1.5 Mbit/s. A region that needs longer is left out until it has been sent.
- **Set `"uplink_mbit_s"`** in each party's `config.json` to the rate at which its link can send, so that heartbeats
  [do not queue behind large messages](outbox.md), and a replica serves its farthest agents first. Too low a figure slows the rounds. Without one an agent assumes 1 Mbit/s, or that for each 2,500 lines, which can cost extra rounds.
  If either end has under 1,000 Mbit/s, a link is [packed](packing.md), which takes 100 kB of memory.
- **Make the most central site replica 1.** It leads until a fault ends its turn, and every round starts there.
- **While rounds run,** a replica gives clients on other machines only a quarter of its link, or of 100 Mbit/s if no rate is set. A reverse proxy on
  the replica's own machine must do that itself.

A `tieline_queued_bytes` that stays high means that a link is too thin, and `tieline_message_bytes_total` shows which `kind` of message fills it.
