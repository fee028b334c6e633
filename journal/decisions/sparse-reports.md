# A large report gives its mesh

## The problem

A report with bids had a shift factor for each offer and each monitored line or boundary bus. Both grow with the region.
[One of 15,000 buses](large-regions.md) sent 4 MB in a warm interval, 25 MB in a cold one and 50 MB in a shortage. Every replica hashed all of that in every round, and kept a copy for each.

## The roofline

Those numbers follow from the region's 17,700 lines, at 12 bytes each, and a bus or a line for each row and column.

## The options

| option | |
| --- | --- |
| **The report holds the mesh** | Chosen. A report still needs nothing but itself, so proofs, the solver and the checks are unchanged. Only an interval's first report carries it over the line. |
| An offer names its bus in the signed wiring | Saves 0.2 MB an interval more. But a pool without N-1 sends its wiring only for a result, and each proof of miscomputation would need every region's. |
| Zones | See [there](large-regions.md#what-lost). |
| Dropping small factors | The check of prices is to a millionth of a dollar. |

The replicas solve eight lines side by side, along only the paths of the offers' buses, and get the very bits that the agent has. An interval's reports share one table, whose rows grow in place.
A small report, or one whose mesh would not cross the agent's line in time, writes its factors out as before.

## What a liar can do with a mesh

- **Send a false one.** The factors are then validated as if they had been sent, and no more is believed of them. A region could always misstate those.
- **Send a dense one.** Factoring stops at 200 updates for each edge, and the factor may have 8 entries for each. Each node must have cost an edge.
- **Make a few bytes stand for much memory.** The decoder charges it all before it is taken, against the sender's own limit. The work is in proportion, and is done on that sender's link, or else once a round.
  At first each monitored line's path through the factor went uncharged, so a chain of 8,000 lines stood for about 400 MB.
- **Make a proof that nobody accepts.** We missed this at first. A proof was valid only if its memory was within 64 MiB plus three times its bytes, which two reports with a mesh can pass.
  So could an honest region's in a shortage, and a leader's miscomputation would then have had no proof. Only the roster's limit now counts.

## Figures

ACTIVSg70k, cut by `bench/regions -first 15200` with seeds 4740 and 4830. Each is one run, on five cores of a busy machine.

The mathematics, by `lab/scale -witness`, in 40 regions. Each row adds to the one above.

| seconds | cold | warm | first of a shortage | the slowest seal, warm |
| --- | --- | --- | --- | --- |
| the mesh | 43.9, central | 3.0 to 3.4 | 56.7, central | 0.9 |
| with it, four times the lines and factors; and the audit below | 11.8 | 2.2 to 2.5 | 13.2 | 0.2 |
| `5aeb5ffb`, which also has a quicker auction and wider windows | 12.5 | 1.7 to 2.2 | 8.6 | 0.15 |
| the same in 130 regions | 8.5 | 1.9 to 2.2 | 6.2 | 0.2 |

The large region now sends 1.7 MB in a warm interval, 7.5 in a cold one and 2.2 in a shortage, apart from its results.

Real processes overload five cores, so they were given a deadline of 280 s, and their times say little. With 60 s, a cold start in 40 regions was refused there:
its leader was deposed after 9 s, and at 21 s the pool turned to a central solve that could not end in time.

| seven intervals | saved | by their KKT conditions | a replica's peak, MiB | the largest agent's |
| --- | --- | --- | --- | --- |
| 40 regions, before the wider windows | all | right | 1,834 | 592 |
| 40 regions, with them | all | not judged | 2,299 | 689 |
| 40 regions, `5aeb5ffb` | all | not judged | 1,973 | 681 |
| 130 regions, `ef2580bb` | all | right | 1,444 | 559 |

They took 4.2 and 1.7 GB before. A party allowed itself garbage in proportion to the largest frame, which grows with the square of the largest region. That is now capped at 256 MiB.
The third row has less slack in rows and in the heap, and keeps the auction's spare cells by size. Those three were not measured apart.

ACTIVSg25k in ten regions, one of 15,000 buses, nearly fits five cores. With a deadline of 60 s it took 6.1 s cold, 1.2 to 1.6 warm and 4.2 in a shortage.
With the large region cut off it took 7.1 s, and 4.1 to 4.4 while that lasted. About 2 s of each is the auditors' work on its stand-in.

| smaller changes, each by itself | before | after |
| --- | --- | --- |
| The seal takes each outage's angles at the boundary, and no longer each line's shares at every port. It reuses the region's own outages as measured. | 0.87 s | 0.18 |
| A survey works out its order of visits once, and packs the factor in it. One core. | 0.79 s | 0.60 |
| Finding a line's largest term without branches. Dropped, since memory sets the pace, and all else in that run was as much quicker. | 5.3 ms | 4.5 |

A sheet is also validated once for each network, and a claim is checked on several cores. Neither was timed alone.
An agent that is not told its rate now assumes 1 Mbit/s for each 2,500 lines. At 1 Mbit/s the large region's note alone was more than an answer might hold. With the new assumption it needs no more rounds than on a fast line.

## Wrong guesses

- We took the shortage's failure for the auction's budget. Once that was quick enough, the region still stopped at 2,048 monitored lines, and waited for the central solve.
- We expected the agents' mathematics to matter at every size. At 9,000 buses in 400 regions it is 0.33 s of processor time in an interval, of about 13.

## What is left

- The shift factors are still dense in memory: 200 to 500 MB at a replica in a shortage. Each party works them out afresh in each interval, though [it now keeps the factor](around-the-auction.md).
- Each auditor of a held region of that size spends about 1.5 s of a core on it, in every dispatch. With 130 agents on five cores that made honest agents late, and the interval had not ended after 80 s.
