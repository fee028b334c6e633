# Keeping strangers from stopping the pool

## The problem

An audit opened 4,196 idle connections to the API of two replicas that could each open 4,096 files.
None of 12 intervals was saved: the store opens its file for each write, and there was no descriptor
left. That took no token. Reading the code then showed more of the kind:

- The link port's lobby had 4,096 places, whatever the process's limit, and evicted the oldest. A
  stranger at a member's address who reconnected fast enough pushed out every handshake before it ended.
- The API refused its 641st request and its 513th long poll, so a stranger could fill both.
- Each read of "latest" made the loop ask the other replicas, and each compressed answer took a megabyte.
- The loop took one message of a replica for each of an agent, whatever they cost.

## Decisions

**Size by the limit, and evict.** Keeping the store's file open would have saved one write and not
the next rewrite, ledger segment or redial. So the connections are bounded instead: four rooms, each
an eighth of the descriptors that the pool does not need, and at most 1,024.

**A member knocks.** No order of eviction can tell a member from a stranger at the same address until
the member has proved something, and TLS needs two round trips for that. So a link begins with 81
bytes that end in an HMAC, under a secret agreed from the two link keys by X25519. We weighed, and
did not build, a signature (a forged one costs the replica a verification) and a ticket from the
replica (a member that has just restarted has none). The price is that a listener on the path
sees the caller's public key, where before it saw only its address.

We sent 10,000 connections a second from the members' own address, each of which said one byte. 100
members then dialled once each, and took 160 ms over their handshakes. One run, on loopback:

| members that got a link | 21 places (a limit of 256 files) | 1,024 places |
| --- | --- | --- |
| evicting the oldest | 0 | 0 |
| **with the knock** | **100** | **100** |

**HTTP has no knock,** so a connection moves between three rooms: arrivals, guests, and holders of a
token. Under the same flood, all of 1,000 requests that came in one piece were answered, with either
size of room. A client that needed 160 ms for its request, as one far away does for TLS, is a
different matter. With 21 places, 1 of 1,000 got through, which is the share that the protected half of
the room predicts. Other runs of that case gave from 52 to 100%, with and without that half, probably
because the flood had backed up in the kernel's queue. So we claim no more than that such a client
can get in by trying again, and that a connection which has shown a token then stays. From any other
address the flood displaces only itself.

HTTP/2 is off. With it, one connection is up to 250 requests, each with buffers, and every bound would
need a second form.

**The loop shares out time.** On a fake clock, one replica sent messages that cost 100 ms each, beside
ten rounds of 400 agents that cost 0.2 s together. Taking one message of each member in turn needed
1.2 s, and taking the member that has had least time needs at most 0.4 s. Alternating replicas with
agents, as before, would come to 400 s. A budget of processor time for each link was the other option. It
would also slow honest members on an overloaded machine, where fair queueing slows nobody while the
loop has time to spare.

## A crowd that was answered, and stayed

`TestACrowdAtAnyPortStopsNothing` once ran into its two minutes on a busy machine. It was right: a client
with no token, at the crowd's address, could be starved. We ran its case for the replicas' API under the race
detector, on four cores that it shared with four busy loops, and counted the honest client's scrapes of `/metrics`.
Nearly all were accepted and then reset, and each try had first spent 1 to 3 s in the kernel's queue.

The guests' room has 21 places there, and its older half is left alone for a second. That half was full of
long polls, and of connections that already had their answers. Requests that still waited for an answer had the
other half, which turned over faster than one scrape could be made. So the port spent its time on answers for
connections that it had already evicted. There were two changes:

- **Idle connections go first.** One that is between requests, or only waits for news, is evicted before any that
  is owed an answer. It does not count as idle while the kernel has unsent bytes of its last answer.
- **Scrapes that wait together share one reading,** which began after all of them came. A crowd then costs two
  readings, where before it cost one each.

| | runs that failed | a run took |
| --- | --- | --- |
| before | 8 of 10 | 75 s, 107 s, or over 120 |
| idle connections go first | 0 of 2 | 28 and 60 s |
| **and scrapes share a reading** | **0 of 20** | **11 to 24 s** |

We weighed, and did not build, a pause in accepting while the room is full of work. It would evict nobody, but holders
of a token wait in the same queue of the kernel, so guests could then delay them without limit.

## Wrong guesses

Our first floods made the old lobby look good: 50 to 96 members of 100 got in. The flood had stalled
on its own dropped connection requests, or had closed its connections before the replica accepted them.

## Limits

A flood that fills the wire, or the kernel's queue of new connections, is beyond any program behind
it. Accepting and evicting is not rationed, since that would fill the queue sooner, so a flood can keep
a core or two busy at each port.

## The bounds

Callers are held in *rooms*, each of at most 1,024 connections, so that a flood of strangers cannot keep members out. A full room drops a connection
of whichever address or token has the most. The rooms shrink if the limit on open files is low, and the log then warns of it. The systemd units set an ample one.

| port | `bound` | what it bounds |
| --- | --- | --- |
| link | `arrivals` | a room, for connections whose first bytes have not shown a member's key |
| | `handshakes` | 50 a second for all strangers; each member has 20 of its own |
| either API, and `/metrics` on it | `arrivals` | a room, for connections that have not yet sent a request |
| | `handshakes` | 250 TLS handshakes a second for each four cores, up to 1,000 |
| | `guest_connections`, `member_connections` | a room each, for callers without and with a token; long polls and streams count |
| | `guest_requests`, `member_requests` | 2,000 and 10,000 a second |
| | `guest_answers`, `member_answers` | 32 large answers in memory for each, made on a quarter of the cores; while others wait, a client has 15 s for each 16 kB; if no place comes free for 3 s, whoever holds more than its share loses one, and after 30 s anyone may |

`tieline_port_places` shows each bound's use. Both APIs tell nginx not to buffer streams, with `X-Accel-Buffering: no`, or old set points would pass for new.
