# Links

## The problem

A replica holds up to 4,000 links, which all come back at once when it restarts. Most frames are
under 2 kB and on a round's critical path; a few are hundreds of megabytes. Anyone can reach the port,
and some members are hostile.

## Decisions

These were argued, not raced against an alternative.

- **A greeting inside TLS.** In TLS 1.3 a client finishes before the server has seen its key, so a
  refusal would look like a link that broke. Five bytes each way cost one round trip when connecting.
  They also carry each end's idle timeout, so keepalives need no setting that both ends must agree on.
- **A full lobby evicts.** A plain cap on concurrent handshakes lets strangers lock members out by
  saying nothing. We drop the oldest handshake of the source address that has the most. A handshake
  may read 8 kB and last 10 s, and one key may hold 8 links.
- **No standing writer.** A link borrows a buffer and a goroutine only while it has frames to write.
- **A full queue closes the link**, and a flood is throttled by not reading. Neither drops a frame
  from the middle of a stream.

## Measured

`go test -run '^$' -bench . ./internal/node/transport` on a 32-core virtual machine, over loopback, with
both ends in one process. One run each.

| | 32 cores | 2 cores |
| --- | --- | --- |
| 4,000 members dial at once and get an echo | 0.64 s, no failed dial | 2.7 s, no failed dial |
| heap and stacks for a link, both ends together | 26 kB | 29 kB |
| 1,000 bytes there and back on all 4,000 links | 26 ms | 66 ms |
| 1,000 bytes there and back on one link | 56 µs | |
| frames of 1 MiB; of 256 MiB | 845; 673 MB/s | |

## Limits

Strangers can still spend a replica's processor on handshakes, and a flood from more addresses than
the lobby has places (4,096) competes with members on equal terms. Only a firewall stops those.

## The details, in format 3

A replica that has missed an agent's heartbeat asks a peer that still hears it to be their **carrier**. Both ends then send each message [that way too](../../internal/protocol/detour/detour.go), so one broken
link, or one broken line between two sites, costs no region its place. Each end signs what goes by a detour, and echoes the other's running time. So a carrier can only lose a message,
or delay or repeat it for up to 4 s. The leader is the carrier only if there is no other, since it takes the leader to leave a region out.

A carrier passes on 1 Mbit/s for each sender and receiver, behind its own messages. An agent queues those apart, so that a liar's cannot hold up the carrier's. It sends only its own small messages that way, since the replicas pass each other
certificates, proofs and large reports anyway. [Script 20](../../internal/lab/sim/testdata/20-detour.txt) shows a detour opening.

Two replicas take a detour to each other only while neither hears the other or a quorum of the agents. Every replica is then needed, to rejoin and to give notice. The one with the lower number
tries each carrier in turn. Only statuses go that way, of up to 64 kB.
