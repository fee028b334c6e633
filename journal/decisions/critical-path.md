# The critical path outside the solver

**The problem.** With 400 agents on 9,000 buses, a calm interval of three rounds took 0.82 s. The wire was 0.32 of that, and the leader's solves 0.09.
The limit for the median is 0.65 s, and for processor time 5 s.

**The choice.** No trip and no signature is gone. Work that nobody waits for has left the loops, the disk and the moments at which the rounds need those.
Such an interval then took 0.69 s, and one of two rounds 0.54. [Hiding work under the wire](#hiding-work-under-the-wire) brought those to 0.64 and 0.49. **The limits for the median of a day with shortages, for processor time and for signatures are still missed.**

Times are from a quiet virtual machine with 32 cores and one disk, at 40 ms. They are medians of five to eight intervals, not judged. Runs of one build differed by about 0.03 s.
The solver and the bids changed meanwhile too.

## The trace

A step ends with its last agent. The proxy's own work, some 3 ms for each trip, is in these figures. The floors are estimates, from each step's processor time on 32 cores.

| three rounds, ms | before | now | floor | what is left |
| --- | --- | --- | --- | --- |
| the wire: 13 trips, and 3 between replicas | 330 | 330 | 330 | |
| inputs and opening reports | 55 | 35 | 25 | 400 requests and openings, behind the last decision |
| from the last report to the leader's job, three times | 30 | 16 | 8 | 1,200 results are checked at once |
| two solves | 86 | 75 | | |
| updates, shares and certificates, twice | 56 | 37 | 15 | the proxy, and two pairings in a row |
| the agents' answers, twice | 39 | 35 | 20 | |
| making the dispatch, and its audit | 56 | 43 | 15 | see below |
| signing and storing it | 21 | 7 | 3 | |
| until the last copy has left | 37 | 26 | 8 | a witness's sync, and 4 MB through the proxy |
| sealing | 21 | 21 | 18 | |
| receipts | 13 | 11 | 8 | two syncs and a pairing |
| confirming, and the ledger | 26 | 22 | 7 | 400 syncs on one disk; 7 with syncs switched off |
| reading | 43 | 23 | 10 | |

With the vault's writes and every sync switched off, the program that we began with took 0.67 s. So a pool whose parties have their own disks should do better than these figures.

## What each change gains

| change | gain by itself |
| --- | --- |
| The vault writes once in an interval, just after an answer. A replica syncs one log, and its links check the notes. | About 70 of the 90 ms that the vault cost, and 1.7 s of the kernel's time. 400 writes at once take 0.15 s, not 0.22. |
| A dispatch's flows are screened twice, not three times, and its briefs lay out no market. | 11 ms |
| Its stand-ins are stored while it is made, and the copies measured during its audit. | 14 ms at the leader, and 10 at a witness |
| A witness screens an update while the agents answer it. | In a shortage its vouch leaves 28 ms after the header, not 40 to 58. |
| A piece has no neighbour that is present, and the store syncs only what it wrote. | About 6 ms of the confirming round. Sealing showed no gain. |
| Abridged and relayed reports are checked by the links, side by side. | With 40 agents on six cores, 12 ms at the leader. |
| A witness's trial ends once the leader's round has passed. | Not timed. Trials took 2 s of one core in each interval of ACTIVSg25k on six cores, besides their helpers'. |
| On one machine a replica has 12 threads, not 32. | 0.3 s of processor time, and perhaps 20 ms |
| Inputs are read with `jsontext`. | 75 ms of processor time |

[The vault's entry](vault.md) turned down one log for all regions, for its index and its old segments. This one has neither, since it is emptied into the volumes at 8 MB.
That interval pays for 400 syncs, as every interval did twice.

## What is still missed

**Processor time** was 10.3 s in a calm interval, and is 8.9, with twice the opening bids. On six cores the same work takes 6 to 8 s, so some of it is waking threads and contending for the disk.
The kernel has 2.4 s, for 19,000 messages and six syncs for each agent. Signatures take about 1 s, and the three replicas' dispatches 0.6. Nothing else is over 0.3.
Half would take fewer parties checking each thing, which is the product.

**A round's signatures** take 19 to 20 ms, against 5. Two pairings with their sums are 3.2, and signing 1.8. The 400 reports take 32 ms on one core, and yet 13 to 15 on 32.
So the floor is 6 ms. The rest is [where the kernel puts threads that wake](#why-32-cores-are-no-quicker-than-three).
[Batches and expanded keys](processor-time.md) were built before, and save a third at most. In a drill the reports are spread out, and the leader starts 3 to 11 ms after the last.

**Trips.** Each of the 13 serves a promise. An agent may not answer before the certificate, and it confirms only after the receipts, which notices need.

## What lost

| option | result |
| --- | --- |
| [The opening report leaves before the last outcome is synced](critical-path/opening-first.patch). | The opening took 34 ms against 35. Leaving that write out altogether had seemed to gain 40, which was mostly noise. |
| Screening on the solver's waking helpers, `parallel.Share`. | Within the noise, for up to 0.4 s more of processor time. |
| A replica collects its garbage after each outcome. | 40 ms slower, with four times the page faults. |
| A replica hardly ever collects. | Up to 0.35 s slower, since fresh pages are costly in a virtual machine. |
| Agents collect four times as often. | A fifth of the page faults, and the same time. |
| Two threads for ten agents, not four. | Less processor time, but the opening took 65 ms. |
| Files made in advance, and `fdatasync`. | 400 syncs take 14 to 17 ms, against 13 to 15 for appending with no mark to write. |

## Hiding work under the wire

These are from the same kind of machine and one grid, whose calm intervals were played with a record and not judged. Each figure is one run's median.
Whole runs of one build differ by up to 0.09 s, so a step's time says more than the total.

| design | its own step, ms | three rounds, s | cold, s | processor, s | |
| --- | --- | --- | --- | --- | --- |
| `bcb9bcbe` | | 0.65, 0.68, 0.74 | 1.82, 1.86, 2.32 | 8.1, 8.9, 9.7 | |
| [An agent works out its answer](../../internal/protocol/agent/ahead.go) while its certificate is on the way. | two answers: 32 to 48, now 17 to 23 | | | | kept |
| The newest outcome is encoded from memory, and a client writes it out beside its check. | reading: 19 to 39, now mostly 12 to 15 | | | | kept |
| A region's part of the copies is measured once, not for each reader. | none seen | | | 0.1 at most, by profile | kept |
| those three together | | 0.62, 0.66, 0.66, 0.67, 0.71 | 1.73, 1.80, 1.80, 1.86, 2.29 | 7.9, 8.3, 8.7, 8.8, 10.0 | |
| and [huge pages](../../cmd/tieline/pages_linux.go) under the heap | | 0.64, 0.66 | 1.55, 1.62 | 8.1, 8.6 | kept |
| and [one witness tells each agent](critical-path/one-teller.patch) of the vouch and the receipts | 1,200 fewer messages | 0.61, 0.63 | 1.57, 1.57 | 7.5, 7.6 | lost |
| or a replica's threads have time slices of 0.1 ms | none seen | 0.63, 0.64 | 1.67, 1.71 | 7.8, 7.9 | lost |
| or the agents' threads too | | 0.65, 0.66 | 1.61, 1.64 | 8.9, 8.9 | lost |
| or each thread of a replica is pinned to a core | the leader's: 119 and 134, now 117 and 133 | 0.61, 0.63 | 1.58, 1.61 | 7.4, 7.8 | lost |

The last three were set from outside, with `sched_setattr` and `sched_setaffinity`. Pinning made intervals of two rounds take 0.53 and 0.62 s, against 0.49, and would do harm on a shared machine.
With one teller, a witness that fails or withholds makes half of the agents wait for a repeat, and the gain is no more than runs differ by.
The first way of asking for huge pages made one large allocation, and took 60 MB more in each process of agents.

**Thinking ahead does not act on an update.** The step is taken on a fork of the optimiser, and nothing that is signed, sent or stored depends on it until that very header is certified.
A leader gains one wasted step for each report, of a region of up to 2,000 buses, on a skeleton that was certified before. It might time that step.

### Why 32 cores are no quicker than three

It is not the signatures, the allocator or a lock. 400 goroutines that only hash, for about as long as the reports take, need 11 ms too. They ran on 7 cores, and only 11 threads ever began.
Go wakes its threads in a chain, each waking the next. This kernel is started with `sched_vcpu_pack`, and seems to put a thread that wakes on a core that is in use, where it and the chain wait.
With each thread pinned the same work took 4 ms, on 17 cores. Short time slices changed nothing.
The other steps of a round's signatures come to 4.5 ms, so 5 is out of reach on this processor while the leader checks reports before it solves.

### Not built

| option | why |
| --- | --- |
| Solve while the reports' signatures are checked. | The benchmark would gain, but a pool 1 or 2 ms, since jitter spreads the reports. Unverified reports would be a second way in. |
| Send the copies before the audit, and the header after it. | The vouch and the agents' syncs then decide, which leaves about 10 ms for a new kind of message. |
| An agent stores its ballot ahead, and its piece after it seals. | About 12 ms on a shared disk, but a seal could then exist whose piece is on no disk. |
| An agent shows the final header before it checks the dispatch. | It could hide the countersignature's hop of 12 ms. But lateness counts from a quorum's showing, so honest checks would be charged. |
| A client fetches the dispatch while it is being confirmed. | Under 10 ms are left to gain, and the API would serve prices that may never be saved. |

**Processor time stays near 8 s.** In a profile of 8.7, the agents have 4.7: syncs 0.5, the runtime's threads 0.55, links 0.65, the final check and seal 0.45, inputs and the vault 0.7, BLS 0.4 and their steps 0.45.
The replicas have 3.9: reading and checking messages 1.0, screening and dispatches 0.9, their loops 0.7, solves 0.5 and garbage 0.3. No message or sync was found that is both large and needless.

## The leader's own time

Its profile is flat: at 9,000 buses 39% is the auction, 33% screening and 14% its own check. We estimate that the repeated and serial passes that are left come to 3 to 5%.
Profile-guided optimisation gained nothing. On one busy core, 29 warm intervals took 9.9, 9.6 and 9.6 s without it, and 10.4, 10.4 and 9.1 with it.
