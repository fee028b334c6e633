# Sending only what has changed

## The problem

On [the hard day](hard-days.md) with forty regions, "lines from agents" was the longest wait of a warm interval. The region of 16,000 buses sent 2.2 MB over 10 Mbit/s, and the leader passed on 18 MB.
With 400 regions and the whole market, reports of 20 to 50 kB filled the leader's line too, and kept its loop busy for seconds.

The figures are for `hard.py` with seed 4411, on 16 cores of a busy machine, one traced drill each. Trust their bytes. [Timed](#timed) has a quiet machine and another seed.

## What the bytes were

These are the large region's three reports in one interval, in kB.

| field | opening | answer | result | new since the last of its kind? |
| --- | --- | --- | --- | --- |
| the mesh | 255 | | | no |
| offers and monitored lines | 146 | few | few | a tenth to a half |
| the note's ratings and pairs | 142 | 143 | 144 | no |
| the stand-in's ratings and pairs | | | 202 | no |
| the note's flows | 123 | 123 | 123 | yes |
| the note's take-back | | 0 or 123 | 123 | yes |
| aggregates | 89 | 83 | 85 | mostly |
| prices, injections, rests and sums | | | 260 | yes |

After a switching it also sent its lines, 424 kB, and three copies of its equivalent, 137 kB each. In a cold start each of six ADMM reports was 0.9 to 1.3 MB.
A link [packed](packing.md) only against its last 32 kB, so none of that was left out. Nothing was packed between replicas.

**The floor.** What is really new in a warm interval is a price and an injection for each bus, 160 kB, and the steering of two rounds. That is about 0.2 s of its line, where it took 1.8.

## The changes

Each row's gain is its own.

| change | before | after |
| --- | --- | --- |
| **A link remembers each region's last frame of each kind,** also between replicas: [`history.go`](../../internal/node/transport/history.go). The large region's calm interval | 2.2 MB; 2.06 s on the path | 0.94 MB; 0.87 s |
| The same, for its lines after a switching | 424 kB | 1 kB |
| **Flows travel rough, or as what the stand-in leaves over:** [`flows.go`](../../internal/power/model/flows.go). The same interval | 0.94 MB; 0.87 s | 0.48 MB; 0.41 s |
| **Slopes that only lead to bids keep four bytes.** Its cold start, in one process, unpacked | 11.0 MB | 8.1 MB |
| **A new equivalent goes as its difference** from the last, as surveys do. The three copies, packed | 0.31 MB | 0.09 MB |
| **The dispatch's copies are shared evenly, and sent once.** Among 400, from the leader and the busiest witness | 6.3 to 10.2 and 2.3 MB | 3.7 and 3.6 MB |
| **An agent whose line is quick enough sends to every replica.** The whole market: reports that the leader passes on | 10 to 12 MB | none |
| **A report waits for a core,** for 500 ms and not 25. With the row above: the replicas' loops on the path | 0.8 to 3.0 s | 0.2 to 0.4 s |

Rough flows and short slopes changed no count of rounds: five intervals of that grid for the first, and two grids' cold starts for the second.

### Why in the link

A base that is named by its digest can be lacking, which takes a request, a whole copy, and rules against a liar who keeps asking. A link's two ends change their memory in step, and it ends with the link.
So nothing is ever lacking, no signed byte changes, and one mechanism serves every field, including those that are yet to be added.
The price is that a new leader's link from a very large region starts empty, and its first opening costs what it did before.

We kept our own LZ77, and did not measure zstd. It works a chunk at a time, so a frame can still be overtaken or withdrawn, and every limit still counts unpacked bytes.
What it leaves is nearly all fresh floats, from which an entropy coder could take about a tenth.

A window of the last few megabytes would have been simpler. But an opening is like the last opening, which ten rounds push out of any window.

### Flows

Replicas screen a note against 1e-11 MW, but only when every region has converged on a round that may be the last. Any other note only tells the leader which pairs to hold, so 1/64 MW will do, and its take-back is never read.
The answer to such a round has a stand-in, from which each replica works out those flows anyway, to about 1e-12. It signs only the rest, in steps of 4e-15 MW. That takes one or two bytes a line in place of sixteen.

## Timed

    hard.py 70k+giant=22+regions=40+switch=10+thin=10 W --seed 90217 --intervals 4
    tieline drill W --out R --trace

The seed was new, and the machine had 32 AMD EPYC cores and nothing else to do. "Without" is the same tree with these changes reverted. The two took turns, three times each. No answer was judged.

| | cold | calm, 3 rounds | calm, 2 rounds | ten switchings |
| --- | --- | --- | --- | --- |
| seconds without | 14.83, 13.79, 13.93 | 3.84, 3.94, 3.87 | 2.67, 2.69, 2.65 | 7.17, 6.82, 6.71 |
| seconds with | 11.27, 10.88, 10.76 | 2.74, 2.52, 2.51 | 1.90, 1.83, 1.81 | 5.43, 5.35, 5.36 |
| the limit | 9 | 2.5 | 2.5 | 3.5 |

| medians, without and with | cold | calm | ten switchings |
| --- | --- | --- | --- |
| lines from agents, s | 4.76; 2.34 | 1.36; 0.42 | 2.21; 0.67 |
| lines between replicas, s | 0.60; 0.24 | 0.21; 0.04 | 0.17; 0.05 |
| agents, s | 1.07; 1.20 | 0.32; 0.38 | 0.76; 0.77 |
| out of the leader, MB | 78; 22 | 23.5; 4.5 | 30.6; 6.2 |
| out of the large region, MB | 5.5; 3.0 | 1.57; 0.64 | 2.53; 0.91 |

The rounds were as many. The large region computes a little longer, and the whole run takes 7% less processor time.

## What a liar can do

- **Make a link remember much.** An agent's link holds 8 MiB and a replica's 64, and twice that in memory. A sender that announces more ends its link.
- **Guess by lengths.** A frame is packed only against the same region's. A region that fills a leader's link makes it start afresh, which is the old speed.
- **State false rests.** The note is restored, and then held to the stand-in as before.
- **Send many differences.** A replica applies one from each agent in 250 ms, and holds the result to the limits of a whole equivalent.
- **Misstate its line.** It is then like an agent that sends a small report to one replica. The others borrow it.
- **Withhold copies, or send them one by one.** The leader sends them after at most three more of its own waits, and at once if an agent's clock has run for a quarter of the allowed delay.

## What lost

| option | why |
| --- | --- |
| Leaving copies of any size to the witnesses | Built. The leader cannot tell a witness that withholds from a line of 1 Mbit/s, and its second copy then had honest readers of 0.7 to 1 MB left out, in four of the simulator's tests. So only copies that cross within the allowed delay are left to them, which is 131 kB. |
| Rounding the aggregates' shift factors | Not built. An aggregate may be taken only if a member wants to move, by a margin of a cent. Prices of thousands leave room to save three bytes in nine, or 0.02 s a round. |
| Packing updates and copies | Not built. They mix several regions' figures, so the packer would have to know whose each is. We count a third of a copy as repeated, or 0.15 s. |

## Wrong guesses

- We expected the mesh and the offers to be the bulk. Ratings were more, sent four times an interval, and flows were most of what was new.
- We took the leader's repeated copies for one rule's doing. It also answered every nudge of an agent whose copy it had left to a witness.
- The lab's impostor copies a report by encoding it, and so lost its flows. Its lies under N-1 were then turned away before the checks that they were meant to reach. Only one test noticed.
- Once witnesses had their own copies of large reports, they relayed those to a leader whose line was merely full. They now wait 300 ms with a large one.

## What stands in the way

- The large region computes for 0.4 s of a calm interval, and 0.8 s after a switching. Its profile is flat: no part is over a quarter, and we changed none.
- A copy of over 131 kB still comes from the leader. After ten switchings that is most of 10 MB among forty regions, and one reader's 0.8 MB takes 0.6 s of its own line.
- A copy among 400 regions is 30 to 45 kB, and two thirds of it the neighbours' boundary values.
