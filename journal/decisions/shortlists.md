# Searching less often, and sending a switching early

**The problem.** With [long lists](long-lists.md), the worst of [the hard days](hard-days.md) took 8 s calm and 21 in its storm, against 5 and 15.
Contingencies were 28% of the leader's solves in a calm interval, and 45% in the storm. They were also most of the dispatch and its checks, and of the large region's seal.
After the storm one small region was sent 3.4 MB of the large one's terms, which is 3.8 s of its line. In `switching` they are only 0.5 s of processor in an interval, and we changed nothing for it.

**Method.** We recorded all that a leader showed its screener in five intervals of seed 731906, and replayed just that. Those are processor seconds on a busy machine, where repeats differ by a fifth.
Wall times are from [drills on a quiet one](#timed).

## The floor

These are counts from `worst`, with guessed unit costs.

| | count | least |
| --- | --- | --- |
| Put 22,000 guarded contingencies at new flows | 3.7 million terms, read once | 0.01 s |
| Sweep each region for its own, 32 at a time | about 160 sweeps of 17,000 lines in the large one, and as much again elsewhere | 0.15 s |
| Look at near regions | 250,000 entries, of which a part read their 30 million shares | 0.03 s |
| So one search; two rounds and a dispatch need four | | 0.2 s; 0.8 |
| After a switching, the near lists of the regions that switched | up to 15 billion products | 0.5 s |

A search still takes about 1 s, and a calm interval 6.3. The rest waits for memory, and no one part is over a third.

## The changes

The first three were replayed together, and each gain is read from its own part of the profile.

| change | what it gains by itself |
| --- | --- |
| **A check takes up an earlier search's shortlist:** [shortlist.go](../../internal/power/contingency/shortlist.go). A replica's audit searched twice more at the flows that it had just screened, and an agent searched again for the take-back. | `worst`: the audit, from 2.2 to 3.6 s to 1.2 to 1.7. In `lists` no gain showed. |
| **Lost units are swept** with the other contingencies, and their exact factors go by paths. | No columns: 1.6 s of a storm, and 150 MB, less. A calm interval's garbage fell from 1.45 GB to 0.57, with the sweeps' scratch kept too. |
| **A large region's near lists come from [tables](../../internal/power/contingency/screen_tables.go),** by dense products. | 4.2 s of a storm, to 2.1 |
| **A preview has the parts of named contingencies** as well as single lines. | The largest copy on the storm's critical path: from 1.2 or 3.4 MB to 0.73, which is nearly its size when calm. |
| A member shares its line's terms, and a lead's go by its path. | The profile had 2.5 s of a cold start in those two. Not timed afterwards by itself. |
| A large region's exact factors are worked out on several cores, each line's worst first. | Not timed by itself. They were about 0.9 s on one core after a switching. |
| An agent [rehearses](../../internal/power/contingency/rehearsal.go) its own contingencies while the leader solves. | Not timed by itself. The large region's seal took 1.2 s after a switching, and 0.3 when calm. |

### Why a shortlist lets no pair go

A pair that a search did not visit was under its line's floor. If its contingency's flows have since changed by *d* in all, it has moved by no more than its line's own flow has, plus *d* times its factor.
No bound on that factor is at hand, since capacitors can make it anything. But the check's own tolerance grows with the factor: by 1e-9 MW for each unit at the scheduled flows, and by 4e-4 beyond 1,000 at the published ones.
So while *d* is under half of that, the pair would pass the check if it were visited. Every other contingency and line is searched again. In `worst` the take-back changes 95% of the contingencies by under 1e-4 MW.

`TestNoShortlistHidesAPairThatTheTakeBackOverloads` holds both kinds of check to brute force. We broke the rule in three ways, and the tests caught each.
No test has a factor large enough to need the term for factors up to 1,000.

## Timed

    hard.py 70k+giant=22+regions=40+breakers=10+named=30000+lost-units=3000+ramps=1+reserves=5+losses=30+storm=30+thin=10 W --seed 660417 --intervals 4
    tieline drill W --out R --trace

The seed was new, and the machine had 32 AMD EPYC cores and nothing else to do. "With" is `94a806fd`, which has the first five changes, and "without" the same tree with those reverted.
The two took turns. No answer was judged.

| | cold | calm, 2 rounds | calm, 3 rounds | storm |
| --- | --- | --- | --- | --- |
| seconds without | 24.85, 22.27, 22.11 | 8.44, 8.13, 8.03 | 9.14, 8.62, 8.46 | 21.53, 21.83, 21.21 |
| seconds with | 20.81, 21.30, 20.54 | 7.31, 7.42, 7.41 | 7.42, 8.12, 7.34 | 16.87, 18.38, 17.65 |
| the limit | 20 | 5 | 5 | 15 |

| medians, without and with | calm | storm |
| --- | --- | --- |
| the dispatch and its checks, s | 1.28; 0.63 | 1.28; 0.74 |
| the last copy on its line, s | 0.83; 0.84 | 1.97; 0.96 |
| the large region's seal, s | 0.46; 0.32 | 2.0; 1.2 |
| the first solve: s, and of processor | 2.3, 14.6; 2.1, 13.6 | 5.1, 33; 5.7, 28 |

A replica's peak was 2.5 to 3.0 GB without, and 2.2 to 2.4 with. The large agent's process had 1.2 and 1.1. We never saw the 4.4 GB of an earlier drill, even on a machine so busy that intervals were refused.

**The storm's first solve got no quicker,** though it takes less processor. The last two changes followed from that.

With all seven, `judge-large` passed the five intervals of a drill of `10k+giant=22+regions=40+breakers=10+named=4300+lost-units=430+storm=30+thin=10`, on seed 660418.

## Bytes, by the length of the list

One drill each of `70k+named=N+lost-units=N/10+switch=10+thin=10`, seed 660417, interval 3, which had two rounds in both.

| named | MB in all | out of the leader |
| --- | --- | --- |
| 3,000 | 46.7 | 9.1 |
| 30,000 | 59.0 | 12.1 |

That is 26% more. The machine was so busy that the second had its cold interval refused, and its heartbeats count for three times as long.

## The caps

One run each of `scale`, on 4 busy cores, with seed 660417. The seconds are of the whole process, which has every agent.

| workload | it has | cold | calm | then | peak |
| --- | --- | --- | --- | --- | --- |
| `70k+named=60500+lost-units=5000+switch=10` | 65,500 named | 29 | 11 | ten switchings: 22 | 8 GB |
| `70k+breakers=100` | 161,000 nodes | 31 | 5.4 | every breaker open: **179, with a central solve** | **55 GB** |

The second is R36. It had 38,000 violations, and we did not find what takes the memory. So **the cap on nodes was not raised:** any later input may open every breaker, and that fails below today's cap.
The caps on one region, on lines and on ties were not timed with open breakers.

## The cut

The design review asked for a package of the replicas' search. That uses 226 of the check's private names, all of which a package would export to everyone.
So it is a set of files instead, `screen*.go`, with 2,600 of the 13,000 lines. The check used to reach into them at some thirty places. It now has [one interface](../../internal/power/contingency/aide.go),
which is nil in an agent, and a test fails if it uses anything else of them. The named contingencies' search stays with the check, since an agent runs it.

## What lost

None of these was built.

| option | why |
| --- | --- |
| Keep each contingency's factors on the lines near it | It takes a sweep for each member, or about three searches, after any switching. So it gains only where nothing switches. |
| Skip the replicas' screening of the published flows too | It must find a breach of 1e-5 MW whatever the factor, so the argument above does not hold. A witness could also find a pair that an honest leader had passed over. |
| Screen an update only against its last shortlist | It would spare about 0.2 s a round, and each pair that it missed would cost a round of 3. |
| Update the factor itself for a switching | Its bits would depend on what a party had seen, and it is about 0.1 s of a solve. |

## Wrong guesses

- That the replicas' share of `switching` was large. It is 0.5 s of processor in an interval, and the rest is the clearing's.
- Our first recording gave every round the opening's notes, since it kept one list that the caller then overwrote.

## What stands in the way

- A large region that switches has its parts made again, in every replica and its agent: about 3 s of processor, before the first clearing can begin. They could be made while its sheet is.
- The near lists are mended after the clearing, and could be mended beside it.
- Each trip works out its members' trails one at a time, which is 0.7 s of a storm.
- A region beside a large one is shown a thousand of its contingencies, since one reach stands for all that region's ports. A preview hides those bytes from the reader, but an auditor of absent regions has none.
- In `lists` a copy is 45 to 67 kB, and 400 of them fill the replicas' lines for over half a second. We did not shorten them.
