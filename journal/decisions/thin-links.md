# Thin links

Every figure before this entry came from links without a limit. A utility's are slow, and on separate
machines with real caps the pool had failed to save intervals with absent regions. To mend that we
first had to see it on one machine, so the drill now caps each party's link. This entry says how, and
records the collapse of the protocol as it was, as the baseline for what follows.

## Capping a link so that its sender feels it

The proxy used to read everything at once and queue it. A cap on the way *out* of that queue would
give the right times, but the sender would never see its own queue grow, so nothing that it does
about that could be tested. We did not build it. The cap is on the way *in*, beneath TLS: the proxy
reads 2,920 bytes, books them on the sender's link and on the receiver's, and reads no more from that
connection until they are nearly through. Busy connections so take turns, and a long message holds up
no other connection. A cut stops the reading altogether.

That is not enough on loopback, where the kernel takes megabytes from a sender whose peer reads
nothing. We measured what had left a sender and not been read, after 1 s of reading at 1.5 Mbit/s:

| the reading end asks for | taken at once | held after 1 s |
| --- | --- | --- |
| nothing | 3,914 kB | 4,222 kB |
| a receive buffer of 5.6 kB | 3,048 kB | 3,239 kB |
| that, and segments of 1,460 bytes | 48 kB | 159 kB |
| that, and segments of 536 bytes | 58 kB | 400 kB |

The small receive buffer alone does almost nothing: the bytes are in the sender's *own* buffer, which
Linux sizes by the segment, and loopback's is up to 64 kB. The proxy therefore also asks for a real
link's segment. We guessed that this would fix the sender's buffer too, and were wrong: it still grows
with TCP's congestion window, to half a megabyte at times, as it would on a real machine. Keeping that
small is the sender's job. With the sender's buffer fixed at 16 kB, about 30 kB in all were on their
way, where 200 ms of the link is 37.5 kB.

One connection, with the buffers that it gets in a pool of 400, reaches 97% of a cap of 1.5 or
10 Mbit/s, 93% of 100 and 64% of 1,000 (`BenchmarkCappedLink`, five echoes each, on a busy machine).
So caps of a gigabit are too harsh on a single connection.

Beyond about 2,000 agents a replica's connections go through several proxy processes. Giving each a
fixed part of the cap would leave it unused whenever one of them is quiet. They share the cap through
16 bytes of mapped memory for each replica instead.

What the caps leave out: loss, TCP's slow start and headers, handshakes, and the HTTP APIs. The proxy
also sends keepalives of its own, so a party does not see a cut link fall silent.

## The baseline

The protocol is that of commit `8d87333`, in which a separate round gathers the seal. There was one
run of each workload, both at once, on 32 cores that other work kept busy at times (the load average
reached 83). Trust the bytes and the memory more than the seconds. The deadline is 60 s. Every saved
dispatch passed the judge. Memory is the peak in that interval, of the largest process of its kind.

`goc10000-400-thin`: agents on 10 Mbit/s, ten to a process, and replicas on 100.

| interval | cut off | outcome | seconds | rounds | MB carried | replica, MB | ten agents, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | | saved | 3.9 | 17 | 36 | 153 | 39 |
| 2 | | saved | 2.9 | 12 | 26 | 165 | 39 |
| 3 | 1 region | saved | 6.0 | 11 | 29 | 189 | 41 |
| 4 | | saved | 4.4 | 16 | 42 | 203 | 42 |
| 5 | 26 regions | **refused** | 68.1 | 45 | 2,035 | 1,480 | 164 |
| 6 | | saved | 3.8 | 14 | 51 | 846 | 169 |
| 7 | | saved | 3.7 | 17 | 139 | 834 | 181 |
| 8 | a replica and 133 regions | **refused** | 65.9 | 18 | 903 | 1,598 | 193 |
| 9 | the same | **refused** | 92.9 | 31 | 1,851 | 2,818 | 183 |
| 10 | | **refused** | 94.8 | 0 | 2,770 | 3,438 | 179 |

`goc10000-40-thin`: agents on 1.5 Mbit/s, each in a process, and replicas on 20.

| interval | cut off | outcome | seconds | rounds | MB carried | replica, MB | one agent, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | | saved | 10.8 | 19 | 30 | 96 | 31 |
| 2 | | saved | 6.0 | 13 | 17 | 131 | 34 |
| 3 | | saved | 5.6 | 12 | 13 | 133 | 36 |
| 4 | | saved | 10.4 | 17 | 29 | 136 | 37 |
| 5 | 13 regions | **refused** | 114.5 | 57 | 534 | 3,041 | 70 |
| 6 | | **refused** | 56.1 | 0 | 312 | 2,662 | 70 |

Clean intervals cope. With more than one region absent, an interval carries 20 to 80 times the bytes
of a warm clean one and is refused, and even the refusal comes after the deadline. The backlog outlives
the fault: the last interval of each run has no fault, and carries hundreds of megabytes or more without
beginning a single round. The drill's own process peaked at 1.4 GB in the larger run, and used 1.4
cores on average.

## No fault is lifted early

The drill used to end an interval's faults at its deadline, lift longer ones 5 s later, and count a
replica that was held back as down, which cut `seconds` to the deadline. Each of these hid a stall.
With one replica of three down and a second restarted for half a second, it reported 20 s, and the
judge passed that. The same scenario now fails after two deadlines, as it should until the protocol
can restart without the third replica. [check/README.md](../../check/README.md) has the rule.
