# Floods of pairs

**The problem.** Since [the central solve](central-solve.md) dispatches a hostile region, that region can have thousands of limits priced. `BenchmarkBurden` has
Westmark's largest region, of 1,525 lines, do so with huge *offers* or tiny *ratings*, and then fall silent. With every honest agent on 1 Mbit/s, one was left out and the pool stopped.

## What an agent is shown

An agent was sent its neighbours' whole boundary values, with every sum that they had priced. It reads only their borders, their interfaces, and the pairs that it shares with them.

| | |
| --- | --- |
| A bound on a region's priced pairs | It punishes a victim, since one region's offers get pairs priced on every other's lines. |
| Hide the sums within one region, and show the rest | The offers price pairs across regions, so those would still go to every neighbour. |
| A list of hashes, one for each partner | A liar has the whole pool as partners, so the list grows with the pool. |
| **The border, one hash for the rest, and a Merkle path for what the two share** | The agent has those pairs already, so it hashes its own copy. |

Only the last was built. An agent cannot tell a false path from a false dispatch, so it ignores both, as it does a false brief. The far end of a tie now compares a pair with the near
end alone, which compares it with the third region. That loses nothing: a dishonest near end could always invent a pair on a line of its own.

An absent region is still shown whole, since its neighbours keep its part for a rebuild.

## What a stand-in keeps

It kept the emergency rating of every line with a priced pair, so each later solve met the flood again. It now keeps the 200 that were most overloaded. That bound is on the region's own signed result,
so every replica checks it. The price is that a region with more such lines, even as a victim, loses their N-1 protection while it is absent.
[That cap has since gone](../bugs/network/priced-lines-beyond-two-hundred.md).

## Results

These are simulated seconds, each of one run, with the referee's N-1 check off because it is too slow for Westmark. The figures in brackets are from before. [Long audits](#long-audits) has what came of the two that were not saved.

| | the liar is present | it is then absent | the largest honest final message |
| --- | --- | --- | --- |
| offers, 1 Mbit/s | 20.7 (not saved in 56) | not saved in 56 | 289 kB, of which 264 are the brief (500) |
| ratings, 1 Mbit/s | 20.8 (23) | not saved in 56 (the same) | 90 kB |
| offers, 10 Mbit/s | 18.4 | 23.4 | |
| ratings, 10 Mbit/s | 15.4 | 15.0 | |

With that region honest and 1 Mbit/s, the two intervals took 12.8 and 21.5 s. Skipping an absent region's outages from 10,000 MW thrown, and not from 100,000, cut
the 23.4 s to 19.2. We did not keep that: a liar could stay under it, and real outages near capacitors might not.

## Long audits

The audit of the absent liar is up to 790 kB: 540 for its stand-in, which is as large when it is honest, 160 for its brief and 60 for its boundary values. We had blamed the auditor's
second request, and tried keeping the stand-in for the next audit and waiting for a copy that was under way. Neither helped, since each dispatch draws new auditors. A trace showed two other causes.

- **The turn ended first.** The last call leaves 0.3 s for an audit's bytes, so every leader failed alike. The share's clock now stands while agents audit, once in a turn, for as long as the
  largest part of the dispatch and the audit take on 1 Mbit/s. Each replica measures those bytes itself. An auditor's own time also goes by all of them, where it went by the stand-in alone and stopped at 2 s.
- **Both witnesses sent the dispatch again.** They spaced their copies by the size of the brief, but the priced pairs had swollen the rest of the message. They now go by the whole.

| 1 Mbit/s, the liar absent | before | with the time | and the copies spaced |
| --- | --- | --- | --- |
| offers | not saved | not saved in 49 s, when we stopped it | 31 s |
| ratings | not saved | 23 s | 23 s |

No honest region was left out. Other grids, and a second fault, were not tried at this size.

**What a liar gains,** by arithmetic. An agent can pretend to audit, so what its audits take beyond 2 s each comes out of one patience for the interval. Unlike the time for briefs, that holds once the pool
hurries, because the dispatch for the offers comes only then. A leader gains at most 12 s in a turn, and only while some agent has not finished its audit.

## Two wild figures

- **An island that missed its balance by under a watt** was neither solved nor proven infeasible. Its miss is measured beyond its relaxation, which is already more than rounding. So any miss is now a proof.
- **A capacitor cancelled the line beside it,** on the only way between two parts of the pool, and the last decimal of an output drove 170 MW round the two. No equivalent shows such a loop. A central solve
  now leaves out a region in which a capacitor carries 10,000 times what crosses that region. After ordinary rounds a pool takes no result from such a region, and [`tieline solve` now refuses a wrong one](../bugs/network/solve-overloaded-a-loop-that-cancels.md).

## Still open

- **The sum does not count a long audit.** It has no room, unless the pool hurries before a third of the deadline. The cure is a smaller stand-in, or one that is fetched while the rounds run without showing the draw.
- **No rule on a region's own figures bounds the solve.** We looked for one, and found no gap between a congested region and a hostile one. With the emergency ratings of 4,225 lines at a half of their true values, the solve
  was metered at 3.2 s, at a fifth 8.0 s, and at 0.01 MW it takes 40 s. Huge offers flood the pool with no tiny rating at all. So the count of pairs still decides who is left out, and it is no proof.
- **A pair is sent to the owner of its outage.** That was 15 kB here, but a liar could aim all its lines at one neighbour's outage. That owner needs only one net shadow price for each of its branches and each partner.
- **[Long briefs](pairs.md#long-briefs)** are as they were. If whichever of two regions is the larger checked the pairs between them, no agent would be sent more than its own size for any one other region.
