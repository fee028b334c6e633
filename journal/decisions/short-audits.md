# Short audits, and rounds within the patience

**The problem.** With a third of 400 regions lost at 70,000 buses, 267 agents audit 14 regions each. A reply was 45.5 kB, so two replicas sent 177 MB in every interval
of the absence, which takes 7 s at 100 Mbit/s each. The agents spent 105 s of processor time, over half of it measuring regions that had not changed.
In the interval of the loss the rounds without the site also ended 1.3 s or more after the patience did. A traced drill showed both.

## The floor

We counted the replies of one drill, for runs of 14 regions. These are kB for one audit.

| | whole | each piece once in a draw | less what stays the same |
| --- | --- | --- | --- |
| the stand-in, its last leaf and its outputs | 9.8 | 9.8 | 1.4 |
| the inclusions of the region and six neighbours | 18.6 | 12.1 | 8.8 |
| the brief: 159 outages in 18 lists | 18.1 | about 13 | about 4 |
| all, with hashes shared | 45.5 | about 34 | about 14 |

At 25 MB/s, 14 kB is 2.1 s. The draw and its odds are as they were.

## What was built

[The manual](../../docs/absence.md#what-an-audit-reads) describes it. There is no new kind of message. A request says what its auditor has, and the reply leaves that out.
Between intervals an agent asks for the rest of the absent regions of the dispatch in force, by the same requests, and opens the replies with the same checks.

For the patience, the rounds already went on without a silent region. Three waits kept them from beginning in time.

| wait | cost in the drill | now |
| --- | --- | --- |
| A region was missing only once it had outlasted its allowed delay, though it had been silent long before it owed anything. | up to 1.5 s | Half the patience of silence is enough, if it had missed a heartbeat when the others answered. |
| A round stayed open for the large report of a region that was missing. | 1.5 s, twice | It does not. |
| The witness passed the new leader one old report, which counted as hearing its agent. | 1.8 s more of patience | It counts only if the agent has not been heard since that round began. |

Nothing more is sent early than before. A dispatch whose audit takes under 2 s on the slowest line still goes out during the patience, and its auditors then fetch the stand-in. The audits of a lost site are far longer, and wait.

## What it gains

These are from 32 quiet cores, on a new seed, with `b8f6d278` and these changes on it taking turns. The site is lost in interval 2, where no unit trips. No run was judged.

| | before | after |
| --- | --- | --- |
| the interval of the loss, s | 15.97, 16.10, 18.16 | 12.43, 12.45, 12.64 |
| until the copies are out, which the patience's changes decide | 7.6, 7.8, 8.7 | 6.3, 6.4, 6.5 |
| from then until the last seal, which the audits' changes decide | 8.1, 8.2, 9.0 | 5.8, 5.8, 5.9 |
| MB of audits | 176 to 179 | 125 to 126 |
| the next interval, in one run with a period of 60 s | 10.5 [on another seed](hard-days.md) | 5.30 |
| its MB of audits, and kB for each | about 175, and 45 | 62, and 17 |
| its agents' processor seconds | about 105 | 54 |
| MB between the two, once for the absence | 0 | about 880, in 40 s |

The agents of one process share what they have measured, so a drill with ten in each does a tenth of that work between intervals. Each agent is still sent all its own bytes.

With 13 of 40 regions lost, among them that of 15,500 buses, these are single runs on a busy machine. The audits took 125 MB with the reading, and then 12 MB in an interval.
Keeping the survey of the large region's own outages cut the time from copies to seals from 6.1 s to 3.3, by itself.

## What lost

| option | why |
| --- | --- |
| A gazette that the replicas push, and one bundle for each draw | It was built as a prototype, and was 47 MB for our 62. But nothing commits to a gazette, so it needs its own bounds, owner, pace and fallback, and a bundle needs a second fallback. Replies already have all that. The reading costs 880 MB for its 560. |
| Compressing a reply against a dictionary | The length would show whether one party had guessed another's figures. |
| Leaving out what other replies that are on their way will bring | A replica could send a brief that is valid but short, and so spoil honest replies. A request names only outages that have been compared with the dispatch. Inclusions have one form, so a batch does share those. |
| Drawing ahead, and measuring only those regions | How long an agent is busy could show its draw. |
| **A leaf that commits to each neighbour's ties apart** | It was counted, and not built. Each neighbour still costs its leaf, its path and its exchanges, about 0.9 kB, and each of six faces 0.3 with its own path. That is 7.5 kB for today's 10, or 0.4 s. A dozen checks would have to take a border with holes. |

## What we guessed wrong

- That a shared start of each list would leave little of a brief. Its paths were then 1.5 kB by our count, until each ended where it meets one that the auditor has.
- That measuring is all the work that stays the same. For a very large region the survey of its own outages is more.

## What stands in the way

An interval of the absence is 5.3 s, where we aimed at 4.5. Its copies leave at 2.1 s, and 62 MB follow.

- One tree over pairs of neighbours, with both ends' values in each leaf, would need no neighbour's leaf at all. By our count an audit would be 9 to 10 kB. It changes the head.
- The ties' ratings are 1.0 kB, lines of lists with under 64 terms 0.9, and the last dispatch's prices 0.8. None changes the signed bytes but the last.
- The reading needs 40 s of idle lines. With less, it goes on after the next interval.
- Any switching changes the skeleton, so the audits of that interval measure their regions again.
- As the site is lost, nothing is held. Lines could be read during the patience, which would show every agent each silent region's surroundings.
- With 10,000 named contingencies and 1,000 lost units at 25,000 buses, a reply was about 43 kB as the site was lost, and still 30 after. We have not counted what those are.
  Parts are kept for each region, but are not shared within a draw. Nor are the fleet's angles, or the starts of the named lists.
- An auditor opens a stand-in once more for each dispatch, and checks a region of 15,500 buses in 2.8 s on a busy machine.
- A pool with just a quorum begins the patience afresh whenever one agent is silent for 2 s. Overloaded auditors cost the next interval 2.3 s that way, when it opened at once.

## Solving beside the leader while a site is missing

On separate machines, the lone witness checked the leader's updates in the interval that lost a site, and the first of each later one, where it should have solved beside it.
It waited until it had left the regions out, and the leader goes on once they are missing. That was 1.5 s of transfers and checks as `site` lost its leader, 0.5 s in the next interval, and 1.3 s of waiting in `worst`.
Both now go by the same rule.
