# Packing a thin link

**The problem.** With agents on 10 Mbit/s and replicas on 100, a warm interval of 400 agents and 9,000 buses took 0.29 s longer than on open lines.

## Which line is full, and when

It is always a replica's. These are the frames of one interval of three rounds, and 125 kB take 10 ms.

| step | line | kB | packed |
| --- | --- | --- | --- |
| three reports: 620, 640 and 1,200 | into each replica | 2,460 | 750 |
| two updates | out of the leader | 720 | 560 |
| the same, to both witnesses | out of the leader | 590 | 420 |
| shares, which follow the updates as those leave | into each | 490 | 340 |
| two certificates | out of one witness | 310 | 190 |
| the dispatch's copies | out of each | 1,350 | 900 to 1,000 |
| the lock | out of the leader | 310 | 200 |
| the decision | out of the leader | 290 | 120 |
| the vault's writes, while the leader first solves | into each | 830 | the same |

A report repeats its shift factors, ratings and most offers, from round to round and from interval to interval. Of a copy's 10 kB, Merkle paths are 3.3 and other hashes 1.7.

## The options

All were run on those frames, with a history of 32 kB unless it says otherwise. The times are from one busy machine with cold caches, so only compare them.

| | reports, kB | copies, kB | ns a byte | kB of state for a link |
| --- | --- | --- | --- | --- |
| nothing | 2,457 | 4,050 | | |
| a stream of `compress/flate`, level 2 | 794 | 2,693 | 83, to pack | 859, to send |
| S2, with the history as its dictionary | 786 | 2,745 | 50, to pack | 51, to send |
| **LZ77 with a table that lasts** ([`pack.go`](../../internal/node/transport/pack.go)) | 747 | 2,695 | 18, both ways | 100, both ways |
| the same, with 16 kB and half the table | 784 | 2,889 | | 58 |
| the same, with 56 kB | 739 | 2,693 | | 149 |

Deflate's state would be 340 MB at a replica, and S2 hashes its whole dictionary for every frame. Ours takes 2 to 3 ns a byte with warm caches (`BenchmarkPacking`).

We did not abridge each message by hand. A proof for all of a copy's leaves at once, and leaves without the digests that an agent can work out, would by our count save 1.1 kB of it, or 12 ms.
Packing changes no signed byte and no state machine. Nor can a receiver lack what a sender left out, since the history ends with the link.

A party packs if it is told that its line is under 1,000 Mbit/s, as does an agent that is told nothing, and either end once the other has.

## The result

These are six warm intervals of two to four rounds, on 32 quiet cores, at 40 ms and with no loss. There was one run of each.

| mean seconds | open lines | 10 and 100 Mbit/s | the slowest of those |
| --- | --- | --- | --- |
| before | 0.69 | 0.98 | 1.36 |
| packed | 0.61 | 0.80 | 1.13 |

Nothing is packed on open lines, so that column shows the noise, and the gain is from 0.09 to 0.18 s. Of the 0.2 s that is left, the rounds have 0.09, the copies 0.06, committing and reading 0.03, and the opening 0.02.
Packed, three rounds still hold a replica's line for about 0.25 s, mostly with hashes, signatures and fresh figures.

**Over three real sites we still miss the limit of 1.1 s.** With round trips of 20, 50 and 80 ms, 0.1% loss and the leader at one end, the median was 1.55 s at `3379c3c3`, and the best interval 1.11.
By our sums the wire there is 0.45 s for three rounds and 0.13 for each further one, against 0.34 and 0.10 with the leader in the middle. The rest has not been traced.
No rule prefers that leader, since a liar could claim to be near.

## What a liar might try

- **A few bytes that unpack to many.** A chunk's length is known before it is read, and every limit on size and rate counts unpacked bytes.
- **Guessing by lengths.** Replicas pass on several regions' reports over one link. A region that could watch that might fill its own with guesses at a rival's offers. So those frames are never packed.
  On an agent's own link a neighbour can move only a few figures at the boundary. [Later, all but an agent's own reports went unpacked.](../bugs/consensus/rivals-bytes-packed-together.md)

**Our wrong guess** was that [deflate saves only 11%](loss.md). That was of one copy by itself. The gain is in what the link carried before.

A link now keeps [each region's last frame of each kind](only-what-changed.md), in place of the last 32 kB.
