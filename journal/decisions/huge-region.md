# What a huge region sends, and waits for

## The problem

On [the worst day](hard-days.md) one region has 17,466 buses and a line of 10 Mbit/s, and it is nearly the whole tail. [Sending only what has changed](only-what-changed.md) had left its result at 877 kB.
We kept every frame of a drill, measured each field by encoding the frame without it, and set the agent's trace beside its profile.

    hard.py 70k+giant=22+regions=40+breakers=10+named=30000+lost-units=3000+ramps=1+reserves=5+losses=30+storm=30+thin=10 W --seed 302145 --intervals 4

The drills ran on 16 cores of a very busy machine, so trust their bytes. [Timed](#timed) has a quiet one.

## What the bytes were

These are kB of a calm result, before a link packs it. Each row's gain is its own.

| field | before | after | what it is |
| --- | --- | --- | --- |
| aggregates' shift factors | 7.7 bytes each, 300 to 470 | 1.3 bytes each, 50 | In every report. No dispatch rests on their digits. |
| the stand-in's injections, losses and take-back | 410 | 83, over half of it zeros | They follow from a load of a few decimals, the loss points and the boundary values. |
| loss points | 142 | 37 | Readings of one decimal, sent as floats. |
| the stand-in's rests | 75 | 27 | They are needed to 2e-11 MW. |
| prices and their parts | 170 | 170 | The replicas work these out again. |
| boundary values | 95 | 95 | They repeat the leader's update. |
| what the stand-in leaves of the flows | 45 | 45 | Mostly zeros and ones. |
| ratings, resistances, rooms | 560 | 560 | The link leaves these out from the second time on. |

| on the line, kB | before | after |
| --- | --- | --- |
| a warm opening | 183 | 135 |
| an answer with no new offers | 283 to 346 | 31 to 70 |
| the first result of an interval | 877 to 925 | 336 to 373 |
| a second one | 560 | 194 |
| its lines, after its first switching | 454 | under 1, to each replica |
| its copy of a calm dispatch | 552 | 276 |

**The floor.** What nobody else could know is a load for each bus (35 kB), a point for each line (37), the offers that are new (about 50), the aggregates (50 a round), and the rough flows (45 a round).
That is about 300 kB for a calm interval of two rounds, or 0.25 s of the line. It sent 1,620 kB, and now sends 540 to 680.

## The changes

1. **An aggregate keeps the digits that its distance needs** ([`coarse.go`](../../internal/power/region/coarse.go)). The step is the distance from its band to the price, over the dearest price and the root of the columns.
   If rounding has one taken wrongly, the price has come near its members, and their next band has more digits. A report under 64 columns is left alone. It shows less than before, and the same offers.
2. **A stand-in's lists by bus travel as a remainder** ([`remainder.go`](../../internal/power/model/interior/remainder.go)): a decimal for each bus, and each figure's distance in floats from a guess.
   That restores any figures to the bit, so a liar's are still held against it, and the stand-in's digest is unchanged.
3. **New lines go as a difference, unasked and ahead of the report** ([`rewiring.go`](../../internal/protocol/message/rewiring.go)). Since the replicas forecast the network, a region's first lines never cross its link, which so had nothing to pack the second against.
   They came behind the report, on request, and the leader then studied them for 0.6 s before it passed them on: 2.0 s of the storm's path. Now all replicas study them while the report is on its way.
4. **A copy of the dispatch leaves out its reader's prices and boundary values** ([`bare.go`](../../internal/protocol/message/bare.go)), in a region of 500 buses or more. A region of 2,000 is spared 40 of 156 kB.
5. **The background yields to other links' rounds.** Lanes order one link only, so the region's inputs on their way to two witnesses took two thirds of its line. An opening of 373 kB took 0.82 s, where the line needs 0.30.
   The background now takes a sixteenth of a turn while rounds run.
6. **The checks of a brief go on at once.** Each share of them waited for a tick of 50 ms, which was 0.65 s of the storm's path, and 0.69 s of the cold one.
7. **Less is done before a report leaves.** The pledge on compensation took a factorisation at every opening, 30 ms, and is now checked when a line changes. A new topology's gains and the check of its sheet, 140 ms, follow the opening report.
   Aggregates and gains use all cores, and a report is hashed once less.

## Timed

The seed, 811211, was new, and the machine had 32 AMD EPYC cores and nothing else to do. "With" is `d9731bb1`, and "without" is that with the seven changes reverted. The two took turns, three times each, traced. No answer was judged.
The host withheld up to 5% from the leader without, and up to 10% with, but for 25% in one calm interval. The changes were not timed one by one.

| | cold | calm | calm | storm |
| --- | --- | --- | --- | --- |
| seconds without | 18.47, 16.47, 17.01 | 6.23, 6.44, 6.37 | 5.40, 5.61, 5.94 | 8.70, 9.22, 9.40 |
| seconds with | 14.91, 14.91, 16.01 | 6.90, 6.08, 5.60 | 4.96, 5.27, 4.87 | 7.92, 8.82, 8.31 |
| rounds, without and with | 7; 7 | 3; 3 | 3; 2 | 4; 4 |
| the limit | 20 | 5 | 5 | 15 |

| medians, without and with | cold | calm | storm |
| --- | --- | --- | --- |
| lines from agents, s | 2.60; 1.37 | 0.99; 0.41 | 0.77; 0.40 |
| lines to agents, s | 2.77; 2.59 | 0.78; 0.45 | 0.87; 0.60 |
| agents, s | 2.26; 1.81 | 0.85; 0.90 | 1.04; 1.12 |
| leader's solves, s | 6.46; 6.24 | 1.82; 2.22 | 4.70; 4.31 |
| out of the leader, MB | 60.5; 46.3 | 19.8; 11.8 | 22.7; 14.7 |

The lines' share fell as counted. **The agents' did not fall in a warm interval,** and a calm interval gains less than its lines do. We did not find why the third interval has a round less.

Coarse aggregates changed no count of rounds and no cost to the cent, in `solve` of fifteen intervals: the same dials at 25k, on seeds 811207 to 811209. `judge-large` passed the five of the first seed.
Their processor time was 4 to 11% higher in two pairs of runs on a busy machine, and 10% lower in two others. So that tells nothing of the longer calm solves above.
With `giant=48` and seed 811210 the region has 38,012 buses, and `internal/lab/scale` saved four intervals with no central solve. That was not judged, and no drill of it was played.

## What a liar might try

- **A false remainder.** It gives another stand-in than the one that was endorsed, and the report is garbage. It is bounded by 40 bytes for each bus.
- **Points or losses that make the guess differ between processors.** The guess has no fused products, and one that is not finite counts as 0.
- **Many differences of lines.** A node applies one to the lines that its loop last took, and holds the result to the limits of whole lines. Its study runs beside the loop, as that of whole lines does.
- **A difference whose study never ends.** The replica asks for the lines after a grace and the region's time for one answer.
- **A bare copy of a false dispatch.** The agent restores its own figures, and the copy then fails to open. That leaves no excerpt to hand back, but nor does a copy that is spoilt or withheld.
- **Prices that leap, so that a coarse aggregate is taken.** That costs one round, in which the leader could have said as much anyway.

## What lost

| option | why |
| --- | --- |
| [Leaving copies of up to 1.3 MB to the witnesses, if the agent states 10 Mbit/s](huge-region/stated-rate.patch) | Built. A line that has shrunk to 1 Mbit/s must still do, and the leader's second copy then had an honest reader left out in two of the simulator's tests. It would gain little today: a witness has its briefs 0.4 to 0.5 s after the leader, which has by then sent a calm interval's copies. |
| Leaving prices and their parts out of a result | Not built. We count 0.10 s less on the line, and 0.04 s more of solves. The endorsement could then be checked only once the region's lines had come. |
| Stepping while the certificate is awaited, as regions of up to 2,000 buses do | Not built. We count 0.1 to 0.2 s a round. A false update would cost the region a second step, and so halve the margin that keeps a leader from making it late. |
| Leaving the mesh out of the first opening | Not built. It is 0.2 s, once for each link, and a report would then need its region's lines to be decoded. |

## Wrong guesses

- We took the aggregates for a small part, as they were without N-1 and reserves. They grow with the monitored lines and the products, and were over half of an answer.
- The earlier count said that rounding them could save three bytes in nine. That held every band to the margin of the nearest.
- We took the agent's log of warnings for the wait before its opening. That is the drill giving it 40,000 inputs at the opening, which a pool with a period has beforehand.
- The first difference of lines was 58 kB, since it repeated the list of contingencies.

## What stands in the way

- **The region's own work** is now most of its tail: about 0.25 s to open, 0.15 s for an answer, 0.3 s for a result and 0.5 s for its brief. No part of a step is over a quarter of it.
- After a switching its sheet takes 2 s of processor at the agent, and then again at each replica. Nearly all of that is solves with fine parts along breakers' paths, whose bits must not depend on what was kept.
- A new leader's link starts empty, so its first opening is 460 kB, and its first result 850.
