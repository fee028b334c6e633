# A link that knows its queue

## The problem

[On thin links](thin-links.md) the pool queued hundreds of megabytes where it needed tens. A waiting
agent says what it lacks every 400 ms, and each replica queued the whole message again. Heartbeats
waited behind that, and what was left delayed the next interval. And after a blackout, TCP's back-off
kept a link dead for almost as long again.

Repeating a message whenever a peer lacks it is what makes the protocol simple, so the cure is below
it: a pure [outbox](../../internal/node/outbox/doc.go) for each link, and one table of how each message may be
treated ([lanes.go](../../internal/node/outbox/lanes.go)).

All figures are from one 32-core machine that other work kept at a load average of 25 to 100. They are
single runs unless they say otherwise, and the protocol is still that of the baseline.

## Decisions

**Acknowledgements ride on other traffic.** One goes ahead of any chunk and as the keepalive. It is a
message of its own only after 64 kB, or when a copy was dropped. An acknowledgement on a timer would
have added a packet on most links in every round, since agents send to witnesses that rarely answer.

**The kernel is kept nearly empty, and TCP keeps its own window.** `TCP_NOTSENT_LOWAT` leaves the queue
in the outbox without limiting what is in flight. A small window of our own would also keep routers'
queues short, but would cost round trips on every large report; we did not build it. Ours is 4 MB,
Linux's own default limit, and only bounds memory and proxies.

**A router's queue needs the line's rate.** We sent over real TCP (BBR, 1,500-byte packets) through a
token bucket with a very deep queue, and timed 15 heartbeats, 100 ms apart. Median / worst, in seconds:

| | one queue, as before | lanes | lanes and `uplink_mbit_s` |
| --- | --- | --- | --- |
| 100 Mbit/s; 50 kB to each of 400 links; heartbeats on another link | 0.72 / 1.40 | 0.72 / 1.39 | **0.02 / 0.02** |
| the time for all of it | 1.85 | 1.87 | 1.78 |
| 1.5 Mbit/s; 500 kB and the heartbeats on one link | 2.00 / 2.71 | 0.63 / 1.44 | **0.00 / 0.00** |
| the time for all of it | 2.81 | 2.77 | 2.90 |

Lanes do nothing for the first row: 400 connections each send what TCP allows, and the queue is in the
router. A bound on the bytes in flight over all links would need no setting, but silent or hostile agents
would hold it, and letting their bytes expire is pacing again. So the operator states the rate.
Without it, clients still get only 25 Mbit/s while rounds run, and history 256 kB in flight.

**Redial when TCP backs off, not on silence.** A busy peer and a full line are silent too, and 4,000
handshakes are the last thing that a busy replica needs. The kernel says exactly when packets are being
lost. The dialler then races a spare link against the old one, and commits only with its last message.
With all packets dropped for 2 s on loopback, 20 times, a frame got through again after:

| | median | worst |
| --- | --- | --- |
| TCP's own back-off | 1.13 s | 1.49 s |
| **a spare link** | **0.09 s** | **0.15 s** |

A real link adds the three round trips of a handshake.

## What it costs a clean interval

400 agents and 10,000 buses, the two versions alternating. Each figure is the median of four runs, and
each run the mean of five warm intervals. The processor time is that of the whole drill, whose proxy
has two more ends of every link.

| | before | after |
| --- | --- | --- |
| 40 ms round trips | 1.90 s | 1.90 s |
| no delay | 0.75 s | 0.77 s |
| processor time in user mode, the two workloads | 92, 74 s | 97, 76 s |

One link on loopback carries frames of 1 MiB at about 435 MB/s, where it did 520.

## What it does on thin links

| | before | after |
| --- | --- | --- |
| `goc10000-40-thin`, 13 regions cut off | refused at 94 s, 429 MB | saved in 57 s, 217 MB |
| the interval after it | refused | saved in 13 s |
| a replica's peak memory | 3.3 GB | 0.3 GB |
| `goc10000-400-thin`, 26 regions cut off | refused at 74 s, 2.2 GB | **refused** at 58 s, 1.2 GB |
| a replica and 133 regions cut off, two intervals | refused at 85 and 105 s | saved in **60** and 54 s |
| the interval after them | never settled | saved in 4 s |
| a replica's peak memory | 7.3 GB | 0.8 GB |

So a backlog no longer outlives its interval, but links alone do not meet the targets. Each agent is
still sent every absent region, by each replica, in each final round. In a recorded run with the 26 regions
cut off, there were 11 final rounds of about 170 kB an agent, 957 MB in all. Three in ten of those frames were
second copies. We suspect a request that was made before the first copy arrived and was read after its
acknowledgement, which the proxy's early acknowledgements make likelier.

## Wrong guesses

- **We made the standing urgent,** as an agent's heartbeat. It then overtook the report that it names,
  the replica asked for that report, and the agent sent its equivalent again: 385 equivalents in three
  intervals in place of 120, and a cold interval of 13.3 s in place of 10.7. Behind the report it is 10.9 s.
- **We took any byte from the peer to mean that the old link worked.** But each direction backs off by
  itself, and a keepalive often came through first. Three blackouts in ten then took 0.8 s.
- **Updates were to replace each other.** A replica helps a late agent with the certified round and then
  the next. If the next is a liar's, the agent would never get the one that it can act on.

## Not measured

Throughput on a link that is both fast and long, CUBIC, and loss. The drill's proxy acknowledges a
frame when it has read it, so it lets through some copies that a real link would drop. A line that is
thin only towards an agent can still queue in its router, which no setting at the replica prevents.
