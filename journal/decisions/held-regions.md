# An absent region is held to full N-1, and priced

Written by a second reader, from the code, its history and the prototype's notes. The figures of this page are the prototype's, unless they say otherwise.

## The problem

In format 2 a stand-in had a region's sheet, the pairs that had last had a price, and up to 100 more lines. In drills whose neighbours switched and whose loads moved,
16 of 162 dispatches with an absence had [a pair over and unlisted](../bugs/network/held-pairs-over-unlisted.md), by up to 386 MW. Calm drills had none, which is why it lasted.
None of the 162 priced the held buses, and every interval of an absence waited 5 s.

## What was chosen

1. **A stand-in is the region's network,** with ratings and net injections by bus. Its receiver works out the links, the sheet and the limits to the same bits.
   It has a signed form and an opened one, so that nothing is solved before a digest is compared.
2. **Replicas screen it with the region's own `Survey`, and auditors repeat that.** A survey takes 16 bytes for each pair of lines, 630 MB at 6,290, so an auditor makes it span by span.
3. **Its prices, payments and counts are published.** Its ties are still settled at the present end, since nothing caps a held price: $9,389 was seen.
4. **An absurd region that stalls the central solve is unguarded,** and what that leaves over is listed.
5. **A region that stays silent is waited for 1.5 s.**

The first two took the unlisted pairs to none. The fifth took an interval of a lasting absence from 5.34 to 1.84 s in the simulator.
The price is privacy: replicas and auditors see every bus's net injection, and so its load. They could infer that before, but at meshed buses only.

## What lost

| option | why |
| --- | --- |
| A proxy that runs the region's optimiser (reasoned) | Its reports would be unsigned and depend on earlier rounds, so proofs and new leaders would need its state. |
| No bound on an absent liar | With 6,290 lines rated at 0.01 MW the solve took 94 s, and the interval was refused. With the bound it took 7.5 s, and 32 s with the liar present. Much of the 94 s was [a bad order of elimination](../reviews/review-held.md). |
| Absurdity judged at the new dispatch's flows | Replicas that all lie dropped an honest region's pairs, and so made it absurd. Auditors passed 900 MW at $10, for 306 MW at $50. |
| No wait after 5 s of silence | A region that starts 0.9 s after the opening looks, until then, like one that never does. |
| Solving during the wait | It saved 0.08 s, and let a round leave out a region that no register had given up on. |
| Calling a region absurd if 1,000 of its lines are nearly full | See [the second reading](../reviews/review-held.md). |

## What the prototype got wrong

- Nothing checked an injection at a boundary bus, so a region could publish a load payment of −$999,500/h for $500/h.
- A stand-in could differ from its note by 100 MW, by way of its rests. It now states its take-back by bus.
- A liar's 1,500 tangled breakers took 6 s of a replica's loop. A network is now studied in steps.
- A breaker that an amendment listed during an absence got wrong factors.

## New seeds, on the product

Real processes on four cores, ten agents to a process, each run once. An independent check worked out every LODF and the optimum, and excused nothing.

| workload | dispatches with an absence | held at once | wrong in pairs, cost, prices or counts |
| --- | --- | --- | --- |
| goc2000-40-limits, from night to day, seed 11 | 6 | 1 or 4 | 0 |
| goc2000-40-market, with switching, seed 12 | 9 | 1 to 4 | 0 |
| goc10000-400-market, from night to day, seed 13 | 6 | 1 or 20 | 0 |
| goc10000-400-market, with switching, seed 14, after the second reading | 6 | 1 or 20 | 0 |

At 40 agents the first interval of an absence took 5.6 s, and the later ones 2.2 s. No region was absent that had not been cut off.
