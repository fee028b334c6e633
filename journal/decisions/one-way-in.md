# One way in

## The problem

Two audits found about a dozen ways for one party to stop the pool or fill its memory that had the same few causes. Their figures are
from the earlier prototype.

| cause | what it allowed |
| --- | --- |
| A round that was asked for by digest skipped the checks of one that was sent. | A refusal numbered 2^62 halted the pool for good. A former leader pushed out every later leader's rounds. |
| A request was a bare digest, and lasted. | A leader named dispatches and stand-ins as reports, and a witness grew from 13 to 105 MB between two intervals. |
| A field was bounded only if someone had thought of it. | A dispatch dated after 9999 kept set points from every control system. An agent kept 1 GB of updates. |
| Checking or explaining a proof could clear the market. | One frame of 9 MB grew a replica to 17 GB. |
| One slot stood for several things. | A third report hid a double report. A planted report had a large region left out. |

## Bounds: one table, walked by reflection

`internal/protocol/bounds.go` gives every integer, list and text a bound, from the roster or from the territory of the region
that owns the field. The same table gives the longest frame of each kind. We weighed three places for the bounds, and built only the last.

- **In each `Code` method.** That would stop a long list before it is decoded. But decoding would need a roster, which readers of
  documents and watchers of links often lack, and nothing could tell that a number had been forgotten.
- **In struct tags.** They sit beside the field, but the mathematics would then speak of rosters, and an auditor would have to read thirty files.
- **In one table.** A test finds any field that it lacks, and any that it names in vain. It found five new fields within minutes of being written.

Reflection costs about half as much as decoding (`BenchmarkBounds`, 40 regions of 225 buses, on a busy machine):

| | decode | check bounds |
| --- | --- | --- |
| a share | 0.50 µs | 0.22 µs |
| a report | 21 µs | 13 µs |
| a final round | 504 µs | 304 µs |

The danger of a bound is that an honest party exceeds it. So bounds never shrink with an amendment, a list that echoes another has
room for all of it, and the simulator fails any run in which an honest frame is out of bounds.

Two choices may surprise. A header's round number has no bound in the table, because two headers for round 2^63 must still convict.
Instead a header beyond its turn's numbers is never filed or certified. And a message that is out of bounds is dropped whole,
header and all, like one that does not decode. Its receiver has then been told nothing, and a witness sends it the real round.

## Frames

**Our wrong guess** was that limits on frames would follow from the table alone. They do for votes, statuses and requests. But
outages can make every bus a boundary bus, so a report's fields could in theory fill 50 MB and more. Large kinds need a ceiling
as well. In eight intervals of Westmark, with and without the market and under both methods, the largest honest frames were:

| | largest | limit |
| --- | --- | --- |
| a report | 0.62 MB | 5.2 MB |
| a region's lines | 0.49 MB | 2.6 MB |
| a round | 0.10 MB | 8.9 MB |
| all the reports of one round, as in a proof | 2.5 MB | 10.6 MB |

A limit has to hold for whatever contains the message. So a proof has room for two reports, a stand-in's parts add up to less than
a frame, and a long list of reports or amendments is sent in parts.

`bench/frames` sends the heaviest frames that get past these limits to real processes, at 40 regions:

| frame | first try: sent, grew | now: sent, grew |
| --- | --- | --- |
| far over its limit | 268 MB, 1 MB | 268 MB, 2 MB |
| the widest region's report | 7.3 MB, 30 MB | 4.8 MB, 25 MB |
| a round, or an update to an agent | 7.0 MB, 33 MB | 8.4 MB, 32 MB |
| a proof that fails | 13.9 MB, 39 MB | 10.6 MB, 38 MB |
| a proof that holds | 13.9 MB, **200 MB** | 10.6 MB, 86 MB |
| ten of every kind, back to back | 363 MB, 254 MB | 347 MB, 201 MB |

The first try missed the target of 100 MB. A proof that holds is encoded for the disk and for the peers, and each encoding grew its
buffer by steps. Now a large value is measured before it is encoded, digests are hashed a piece at a time, and reports and proofs have
5 and 10 MiB where they had 8 and 16. The benchmark also misled us once, with 35 MB: its sender had convicted itself earlier in the
run, so the proof was not stored. It now prints whether the sender is barred.

A stream takes more than one frame does because a process lets its garbage reach three or four times what it keeps, which saves
collections in every honest interval. What is kept is small. In a simulated hour of Westmark with a volley every 30 s:

| sender | victim | sent | held before | held at most |
| --- | --- | --- | --- | --- |
| a replica | a replica | 4,159 MB | 9 MB | 26 MB |
| a replica | the widest region's agent | 2,627 MB | 6 MB | 23 MB |
| the widest region's agent | a replica | 3,213 MB | 9 MB | 26 MB |

Those were weighed between volleys. With a volley every 10 s, on seven regions, a hostile agent took a replica from 2 to 51 MB.

That left two gaps, the stream and an agent's padded answers. [The next attack](../reviews/attack-stored.md) closed both.

## Requests

We meant to give rounds a kind of request too, and found that they need none. A witness only ever asks a leader for that leader's
own round, so content is taken from its leader in its turn, asked for or not, and the second way in is gone. For reports, dispatches
and stand-ins, only the newest request of each kind stands. That bounds them with no timer and no counter.

## Proofs

The trial fix set a flag that made every request for data count as due. That left the central solve of a schedule's check, which
came later. Now `Solver.examine` is the half of a check that can convict, and it returns the rest as a function that only a witness
calls. A schedule is still checked against the disclosed data, which factors each region's own network once, within its territory's size.

An explanation used to show the right prices, and found them by solving. It now names the condition that fails, and sets each signed
price beside the one that its neighbours imply. A false price shows at both ends of a tie, and our first version blamed the
neighbour. It now shows the region whose gaps add up to most.

## The details, in format 3

Every message passes the same checks, whether it was sent unasked, relayed, asked for, or found inside a proof. What fails is logged against its sender, and proves nothing.

1. **A limit on its size,** by its kind and its sender, as soon as the first byte is known. At forty regions a vote may take about a kilobyte, and a proof 10 MiB: see [`frames.go`](../../internal/protocol/limits/frames.go).
2. **A bound on each number and length,** from the roster. [`bounds.go`](../../internal/protocol/bounds/bounds.go) lists them all, and a test fails on a field that has none. What is read from disk is held to them too.
3. **Its signatures and its content.** A header that is not by its turn's leader, or whose number that turn may not use, is evidence and nothing more.

Each sender has its own bounded part of a party's memory, and what its requests draw is paced by the byte. So a flood displaces only its sender's own messages.

A check is bounded before it begins. A pair has at most two parts, and a disclosed network is rejected once it has taken far more work to factor than any real one does.
A proof against a key that is already convicted is dropped unchecked, and one whose check fails with a panic is rejected.
