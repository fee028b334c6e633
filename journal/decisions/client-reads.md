# How the client reads from replicas that may lie

**The problem.** A signature shows that a dispatch was saved, but not that it is the
newest. A replica's read barrier makes an honest answer current. A liar skips it, and
serves a genuine old dispatch.

**Options.** Remembering the newest interval seen protects only a client that has
seen it; one that has just started is fooled. Asking a majority and taking the
newest protects every client, at the price of up to one download from each replica.

**The choice** depends on the question.

- *What is in force?* and *is this interval unknown?* need a majority's answers. The
  client also remembers the newest that it has seen, which holds if all replicas lie.
- *What became of interval n?* needs one verified answer. The client asks the replica
  that last answered first, and another every 100 ms.
- *Tell me when n is settled* is a long poll at every replica at once, so that a
  paused one costs nothing. `Watch` is built on that rather than on the event stream,
  because a stream from a replica that withholds outcomes looks just like a quiet one.

`TestOneBadReplicaNeverChangesAnAnswer` gives a silent, crashed, stale or forging
replica a head start.

## From a settled dispatch to a verified one

With no added delay, the last 50 ms of a 550 ms interval went on reading it. A
profile of one read (400 regions, 10,000 buses) gave 63% to `json.Unmarshal`, 18% to
`json.Marshal` for the comparison, and 11% to laying out and sorting the lists. The
replica paid the last two as well, and the client paid all three once for each replica.

The machine was shared, with a load average of 100 to 180 on 32 cores. First the
document alone: `BenchmarkDispatch` on one thread, the best of seven runs, with the
versions running side by side.

| | write | read |
| --- | --- | --- |
| `encoding/json` throughout | 4.2 ms | 21.2 ms |
| **the three lists written and scanned by `lists.go`** | **2.1 ms** | **8.9 ms** |
| the same, with `strconv.AppendFloat` for whole millionths | 3.6 ms | 9.4 ms |
| the same, sorting entries rather than packed integers | 2.9 ms | 9.8 ms |

The scanner is not trusted. Any other layout goes to the general parser, and either
way the text is compared with the document written anew from the signed content.

Then the whole path: `BenchmarkSettledToVerified` with three replicas and the client
on two cores, the versions alternating; the median of five runs, and their range.

| 10,000 buses | 40 regions | 400 regions |
| --- | --- | --- |
| before | 43.9 ms (32.8 to 50.6) | 36.6 ms (30.4 to 43.8) |
| `lists.go` | 15.4 ms (12.9 to 20.7) | 18.1 ms (16.7 to 42.3) |
| **and a head start for the first answer** | **12.9 ms** (12.4 to 15.2) | **16.8 ms** (15.2 to 23.5) |

With the head start, `Await` verifies the first answer alone, and the others only
after 20 ms. A lock would have let a liar stall the honest answers for as long as it
liked; now it can cost 20 ms, and as much again for each megabyte of the honest answer. Sharing one check among equal bodies would miss
whenever the replicas hold different receipts.

Last, a stored 10,000-bus dispatch at random from a real replica's ledger of 200,
over HTTP. Each version answered 900 reads in the idle pool, and 1,500 while intervals
ran back to back, alternating. The replica's CPU time includes its other work.

| | idle: median, slowest 1%, CPU | busy: median, slowest 1%, CPU |
| --- | --- | --- |
| before | 7.5, 20.8, 7.3 ms | 9.5, 42.5, 12.2 ms |
| `lists.go` | 4.0, 11.5, 4.1 ms | 5.2, 31.8, 7.4 ms |
| **and no wait for the replica's loop** | **3.9, 10.5, 4.0 ms** | **5.1, 30.8, 7.0 ms** |

**A wrong guess.** Every request used to ask the loop for a whole snapshot, only to
learn whether the replica was held back, and we took that for the busy tail. It was
not: the difference is within the noise. The change stays because a loop that is
stuck on its disk no longer holds up reads. The busy tail is still over 20 ms on this
overloaded machine, and we have not found out how much of it is ours.

**Left alone.** A read still encodes and decodes what it parsed, about a fifth of
its time, because that is what applies the signed form's bounds. The regions still go
through `encoding/json`, about a seventh: they have eight fields to a list entry's
three. Both would buy a millisecond or two with code that an auditor must then trust.

## A liar's answer and the client's memory

Counting braces did not bound `/v1/pool`: in a list of consents, `0,` takes 72 bytes,
and a member of 20 bytes takes about 600. A first pass that keeps nothing now demands
that each entry be at least half as long in JSON as in memory. We first demanded the
whole length, which a replica's genuine enrolment does not reach. The same pass guards
`POST /v1/amendments`. What remains is the body itself: 32 MiB, or 256 MiB for a
document, since a refusal may hold proofs and a proof a whole round.
