# Sending each byte of an audit once

**The problem.** [On separate machines](separate-machines.md) a lost site cost audits first: 127 MB at 70,000 buses in 400 regions, and 327 MB on `worst`. Two replicas send 25 MB a second between them.

The figures here are from drills on 16 busy cores, in which each replica wrote every reply to a file. Trust their bytes. Each is one run, and the draws differ from run to run.
The workloads are the rows `site` and `forty-site` on seed 731906, and `worst` on 845213. Their calm intervals are left out, and the site is lost in the first hard one.
"Away" is the next interval, which opens at once. So no agent has [read the absent regions](short-audits.md) by then. No answer was judged.

## What the bytes were

MB at `a71e1d42`, as the site is lost. The fields are from a sample of 25 replies, and so are rough.

| | `site` | `worst` | is it new to its reader? |
| --- | --- | --- | --- |
| second copies | 8 | 79 | no |
| lines of other regions' outages and named contingencies | 31 | 142 | 85% and 74% of it |
| the rest of the briefs: flows, hashes, pieces | about 25 | about 34 | mostly |
| stand-ins | 28 | 18 | yes, once in an absence |
| inclusions | about 35 | 8 | 88% |
| the last dispatch's leaf and outputs | 5 | 3 | its prices are read only to check a hash |
| all | 130 | 285 | |

**The floor,** if each agent were sent each piece of those replies once, is about 113 MB for `site` and 168 for `worst`. So repeats were an eighth of `site`, and two fifths of `worst`.
To go under that, a brief must show less. Most of `worst` was the terms of lines that could not overload the audited region.

## The changes

Each row builds on those above it. The figures are MB, as lost / away.

| change | `site` | `forty-site` | `worst` |
| --- | --- | --- | --- |
| before | 130 / 119 | 111 / 51 | 285 / 218 |
| A region of 128 ports or more has its far outages folded: [`sides.go`](../../internal/power/contingency/sides.go) | no such region | | 186 / 86 |
| **A second copy waits for the first.** These count only second copies, but in runs that had the next rows too. | 8 / 3 to 4 / 0 | 15 / 10 to 0 / 0 | 18 / 0 to 0 / 0, and 6 / 0 in another run |
| **Replicas are asked from the two ends of a draw, and for one briefed region at a time.** | 116 / 104 | | |
| **Regions fold from 16 ports.** We kept 32: see below. | | | 95 / 54 |
| **The stock keeps folded entries, and the named lists.** | 103 / 98, with the row above | 40 / 24 | 93 / 51, or 87 / 51 without second copies |
| **An auditor names every line of a region's last brief.** This run folds from 32 ports, and had read a fifth of the regions. | 107 / 90 | | |

The last row was not measured by itself. Nor was keeping a region's columns from its measuring to its first audit, which were 15% of the agents' processor time in a profile.

### Second copies

An agent guesses a reply's size from the enrolment. A neighbour of the largest region took 3.4 MB where the guess was 0.1, so the agent asked again long before the first copy could come.

| option | why not |
| --- | --- |
| The first replica announces the size | A liar announces a vast one, and the auditor is late. |
| The agent waits while bytes arrive | A liar sends rubbish at the line's rate. |
| Second copies go behind all else | They are still sent, and halve the first copy's speed on the agent's line. |
| **The second replica decides** | It is honest if the first is not, and knows the size. It waits only within the time that the agent is allowed anyway, so the sum of the time limits is as it was. |

### Folding from 16 ports, or 32

A folded entry is 45 bytes, and one whose line the reader holds is 20. So folding costs bytes in a calm interval, and saves them after a switching or in an audit.
Nearly all of 40 regions have 32 ports. Few of 400 do, and 16 saved 4 to 8 MB more there as the site was lost. We did not measure what 16 costs their calm intervals, and so left it at 32.

## Timed

    hard.py 70k+trip=10+thin=10 W --seed 664109 --intervals 5

The site is lost in interval 4, and interval 5 opens at once. The seed was new, and the machine had 32 AMD EPYC cores. `d8851bbd` took turns with the same tree plus the second copies, the two ends, the stock and the columns.

| | before | after |
| --- | --- | --- |
| lost, s | 17.2, 16.5, 13.6 | 17.3, 15.5, 15.2 |
| its MB in all | 183, 181, 176 | 164, 163, 164 |
| away, s | 10.7, 10.4, 10.7 | 7.2, 7.0, 7.0 |
| its MB in all | 148, 145, 147 | 128, 129, 129 |

**The interval of the loss is not shown to be quicker, and misses its limit of 13 s.** The run of 13.6 s played six rounds, and the others seven.
The bytes explain under 1 s of the next interval's 3.5. We did not trace the rest. In other drills overloaded auditors began the patience afresh, which cost 2.6 s.

## What was counted, and not built

| option | gain | why not |
| --- | --- | --- |
| Replies as lists of hashes, with each piece fetched once | 5 MB of 122 and 36 of 206, less 4 and 5 for the hashes | The lines of different briefs overlap far less than we guessed. The stock gets most of it with no round trip. |
| Sending all the stand-ins once a majority have left their regions out | 22 MB of `worst`, or 0.9 s, once in an absence | They would share each agent's line with the rounds. Among 400 regions it takes ten bytes to save one. |
| A leaf that commits to each neighbour's ties apart | about 10 MB of `site` | Every check of a border would have to take one with holes. |
| A hash in the place of the last dispatch's prices | 2 to 4 MB | One digest covers those and the starts, so it changes the leaf. |
| Keeping the neighbours' ratings | 3 MB of `site` | It is one more thing for a request to name. |

## What we guessed wrong

- That the largest region's lines were the bulk of `worst`. With those folded, 107 MB of 168 were still lines, nearly all of regions with 1,700 buses.
- That an interval of the absence could reuse most lines. In a storm the regions near a switching have new terms in every line.

## What stands in the way

- **Among 400 regions the bytes are spread thin,** and are within a tenth of the floor of their format. About 105 MB are 4.2 s as the site is lost.
- The leader's solves are now the largest part of that interval in all three rows: 7 s of `site` and 10 of `forty-site` in the first drills.
- On few cores the auditors' work is the limit. Measuring the drawn regions is 46% of the agents' time, and solving for their columns again was 15%. The second is still paid in each later interval.
- On the busy machine `site` took 26 to 56 s as the site was lost, and once was refused. Its leader used up its share while the audits waited for cores.
- **An interval of the absence is not shown to be smaller after a whole reading.** One drill of `site`, with no trip, read 752 MB, and was stopped after 1,607 of that interval's 3,500 replies.
  Those had next to no lines left, and yet took 18.5 kB each, against [a mean of 17 before](short-audits.md) on another seed. A draw's first replies have more inclusions than its last.
  Inclusions were 60% of them, so only a tree over pairs of neighbours would cut much more. The interval was not timed.
