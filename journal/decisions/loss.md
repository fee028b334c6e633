# Lost packets, and the final round

## The problem

Over three sites with the whole market and N-1, a warm interval of 400 agents took 2.4 s at 1% loss. Every step waits for all the agents
that keep up, so one lost packet in 400 holds up the pool. The leader's trace showed that at 0.1% already: most agents' shares came within 130 ms, and one came 200 to 300 ms later.
An update fits in one packet, so nothing follows it that would reveal its loss, and Linux waits a round trip and at least 200 ms.
The final round took another 0.5 s, of which 0.37 s went on putting 4.3 MB through the leader's line.

## The set-up

Sites A and B were 20 ms apart, B and C 50, and A and C 80. Each had a replica with 8 cores, and a third of the agents, ten to a machine of 2 cores. Every machine
had 100 Mbit/s, BBR and 1,500-byte packets, and lost the stated share of what it sent. The parties were told 100 and 10 Mbit/s. The client was on B.
The machines were virtual, their traffic went through tunnels that use their own cores, their processors may differ twofold, and their clocks differed by up to 50 ms.

The pools ran under [bench/machines](../../bench/machines), with two changes to the build. It traced the replicas' messages. And it allowed a deadline of 60 s with a
period of a few seconds, so that the time limits were the usual ones. The intervals that queued behind the cold one are left out.
Each option was switched on and off by the clock within one pool, except TCP's wait, for which two pools took turns on the same inputs.

## What we tried

All at 1% loss. The first table has the leader on B, and gives an interval's seconds over its rounds, as the mean of nine or ten intervals.

| | TCP as it was | with a 20 ms margin |
| --- | --- | --- |
| nothing else | 0.635 | **0.486** |
| a witness also sends each agent its update, if it has not seen its share | 0.563 | 0.487 |
| a chaser: a tiny packet follows each message after 4 ms, and reveals a loss | 0.487 | 0.495 |
| both | 0.496 | 0.471 |

We had expected the second path to win. But the witness must first get the round, which is 65 packets and so is itself held up half the time.
The chaser and the shorter margin both cut a loss to about one round trip. We kept the margin, which is two socket options and sends nothing more. It needs Linux 6.15,
and the [chaser](loss/chaser-and-copies.patch) would serve on any system. A margin that is too short for some line costs a repeated packet, and no safety rests on it.

The rest were measured on top of that, as mean milliseconds on the leader's clock. A round runs from one update to the next solve.

| | leader | step | without | with | samples of each | |
| --- | --- | --- | --- | --- | --- | --- |
| the last 16 answers are asked of the peers at once | B; A | a round | 337; 388 | 312; 383 | 70; 50 | kept |
| the pacer serves the farthest agents first | A | the final round | 588 | 475 | 14 | kept |
| the same, by sorting the messages before they are posted | B | the final round | 473 | 458 | 20 | the links' goroutines undo the order |
| [witnesses send some of the dispatch](loss/spread.patch) | B | the final round | 486 | 464 | 20 | dropped |
| [both witnesses send the certificate](loss/both-certify.patch) | B; A | a round | 335; 386 | 310; 374 | 40; 45 | dropped |
| a longer wait before asking for many reports (the same patch) | B; A | a round | 314; 383 | 332; 377 | 40; 45 | no gain |

- **Asking at once** costs the peers' lines up to a twenty-fourth of the reports in each round, whether or not anything was lost. Its gain with the leader on A is within the noise.
- **Far agents first** costs nothing. An agent that feigns distance passes only those who queued under 200 ms before it.
- **The witnesses' idle lines** should have saved 130 ms by our sums. But a witness has checked the dispatch only 230 ms after the leader began, when the leader has nearly done.
- **Two certificates** would pass our limit of ten messages for each agent and round, as in [waiting.md](waiting.md).

### QUIC

[A small program](loss/quic.patch) compared quic-go 0.66 on the same links, at 1% loss. Each cell is the median in ms, and the slowest tenth.

| | TCP as it was | with a 20 ms margin | QUIC |
| --- | --- | --- | --- |
| 800 bytes from B to each of 400 agents, and all their answers (25 times) | 349; 525 | **157**; 206 | 215; 237 |
| 100 kB from A to C, as a round goes to a witness (20 times) | 177; 203 | 179; 237 | 410; 522 |

QUIC has no floor of 200 ms either, but allows for a longer delay of acknowledgements. And that library has no BBR, so it takes each loss for congestion. We stayed with TCP.

## The final round's bytes

An agent's copy averaged 9.6 kB: 3.1 of Merkle paths, 2.7 of its neighbours' and its own boundary values, 1.0 of leaves, 0.9 of outages, and 1.9 of the rest.
Two paths in a tree are alike from where they meet, so each now leaves out what it shares with the one before. Only the encoding changed, and every path is still checked
by itself. The leader's 400 copies went from 3.68 MB to 3.14, and take 50 ms less. Deflate saved only 11%, for 0.2 ms a copy.
A proof for all the leaves at once, and leaves without the digests that the agent can work out, would save about a tenth more by our count. We built neither.

## Reading a dispatch

The client used to download the whole document from every replica. Now it asks the one that was quickest last time, with gzip, and sends the others HEAD. If one of those has the outcome
and no copy is arriving, it is asked at once. If a copy is arriving, that gets 50 ms, and 5 more for each thousand buses. So a replica that stalls costs no more than that,
a silent one costs a round trip, and neither is asked first next time. An answer is held to the pool's bound both as sent and as unpacked.

At 80,000 buses a document of 6.6 MB travels as 1.8, once. On lines with no cap that saves little time: side by side, the new client was 30 ms quicker on the mean of nine warm
intervals. Its first read was 270 ms slower, since the head start then went by the last document, and there was none. We changed that and did not compare again.

## The result

**We miss both limits,** which are medians of 1.2 s at 0.1% loss and 1.6 s at 1%. These are seconds at `97ae153`, on a fresh grid (`synth --market --regions 400 --intervals 54 --seed 2631`),
with the leader on A. The tight hour is the 18 intervals in which load went unserved, which are a far larger share of this run than of a day.

| median / worst (count) | 0.1% loss | 0.1%, intervals 9 to 39 | 1%, intervals 9 to 39 |
| --- | --- | --- | --- |
| all warm intervals | **1.61** / 2.38 (48) | 1.75 / 2.38 (31) | **2.33** / 2.93 (31) |
| outside the tight hour | 1.40 / 2.01 (30) | 1.61 / 2.01 (13) | 2.09 / 2.52 (13) |
| in it | 1.87 / 2.38 (18) | the same | 2.44 / 2.93 (18) |
| those of three rounds, with the final one | 1.25 / 1.44 (16) | 1.25 / 1.35 (5) | 1.64 / 1.92 (5) |
| the cold interval | 9.7 | | 10.5 |

So the higher loss costs about 0.5 s, and the tight hour 0.3 to 0.5. With the leader on B, which is nearest to all, 33 intervals of another grid outside its tight hour took 1.58 s at 1% loss;
most of those had a dropped option on. The judge passed all 54 dispatches at 0.1%, and the first 39 at 1%. Then we lost four agents' machines, for a reason that we do not know.
The pool went on without their 40 regions, and the judge's one complaint of those 13 dispatches was that no planned fault explains the absence.

**The floor** with the leader on A is by our sums about 1 s for three rounds, with no loss and no computing: 0.05 s for the first reports, 0.2 for each ordinary round, 0.35 for the final round's bytes,
and 0.2 to seal, confirm and read. Each further round adds 0.3 s at 0.1% loss and 0.45 at 1%, and half the intervals outside the tight hour have one. At 1% some far agent loses a packet in most steps, and each such step
still waits a round trip of 50 or 80 ms. Only sending every packet twice, or an erasure code, would avoid that, and TCP can use neither.

### 4,000 agents

These had 80,000 buses, the market without N-1, and seeds 2621 to 2623 of ten intervals, 12 s apart. Agents were 40 ms from the replicas and those 20 ms apart, with no caps, no loss and large packets.
A hundred agents shared each machine of 8 cores, and the replicas were told 2,000 Mbit/s. The builds were `a31eb51` and, for the third seed, `d25a0fd`. All 30 intervals were saved, with nobody absent.

| seconds | limit | measured |
| --- | --- | --- |
| warm, the median of 27; of the nine farthest from the tight hour | 3 | **5.3**; **3.3** |
| each seed's slowest | 10 | **19.7**, **13.9**, 7.0 |
| cold | 8 | **13.5**, **10.6**, **9.7** |

Three of the 27 queued behind a slow one, and the second seed had two more readers. The leader's solves are most of what varies: 0.3 to 0.8 s in the first warm intervals, and 13 and 9.5 s in the two slowest.
The rest is 2.3 s or more. The one-way trips are about 0.4 s of that and reading 0.5, and the remainder is replicas of 8 cores dealing with 4,000 messages a step.
The judge passed the first four dispatches of the first seed. With the next two it had not finished after eight minutes, and we stopped it. No others were judged.

### What we saw and left

- A cold interval with N-1 sends every agent the skeleton, which takes seconds on 100 Mbit/s. In most of our pools the honest leader lost its turn meanwhile: where we looked, it resigned because the pool stood idle.
- At 4,000 agents the leader handed over at its last call in every cold interval, and in the two slowest.
- Nothing prefers a central leader, although B was 0.2 to 0.3 s quicker than A at 1%.
