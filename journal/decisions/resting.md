# Resting between intervals, and cheaper reports

The quiet machine below has 32 virtual cores, and its figures are medians of three or four runs that took turns. Their answers were not judged.

## Idling

A replica of 400 agents used 35 s of processor time in five idle minutes. We expected the leader's passes over all agents
to be the cause, but they were 7% of the profile, and witnesses used nearly as much. Over half was the waking of threads: 400 heartbeats a second
at random moments, a tick every 10 ms, and a keepalive timer for each link. So the aim became fewer wakes, with no heartbeat of an agent's made rarer.

- **A replica rests** (`replica/rest.go`) while only heartbeats pass, and then steps five times a second. Anything else ends that at once,
  and so does the last second before an opening. The simulator skips the same steps.
- **Heartbeats share a beat** of the wall clock, so a second's 400 come in one burst. Keepalives share one too.

| processor seconds in five idle minutes | before | after |
| --- | --- | --- |
| the leader, on the quiet machine (12 s, scaled up) | 35.5 | 14.8 |
| a witness | 31.6 | 14.6 |
| one agent, ten to a process | 0.18 | 0.16 |
| the leader, on a machine whose cores were all awake (one run) | 33.8 | 7.2 |
| the leader, on the quiet machine with `GOMAXPROCS=2` (8 s, scaled up) | 27.8 | 7.9 |

An interval of the whole market adds about 3 s, the cold one included. **So the limit of 5 s is missed.** What is left seems to be the burst, for
which Go wakes many threads: two threads halve the cost.

It costs two things. An idle link may be quiet for half its timeout, where it was a quarter. And a replica's last status before an
opening on demand may be 0.2 s old, where it was 0.1.

Two designs were not built. Rarer heartbeats would shorten the patience for an agent that restarts at the opening, unless they
quickened before it, which a pool on demand cannot know to do. Cutting a resting process to one thread would let a flood of its ports delay its heartbeats.

## Signatures

Each report with a result has two signatures. Checking 400 signatures on one core:

| standard library | **as before** | expanded keys | the library's tables, 40 kB a key | a comb of our own, 20 kB a key | batches of 10 |
| --- | --- | --- | --- | --- | --- |
| 23 ms | **17** | 15 | 13, without the hash | 11 | 8 |

Batches need the cofactored rule, which accepts signatures that OpenSSL refuses. The comb computes the stock equation, and a test holds it to
the standard library's answers on points of small order. We built it in, and [took it out again](resting/comb.patch). It saves 12 ms of work in a round, which is under half a millisecond
on 32 cores. For that, an auditor would have had to check curve arithmetic of our own, and every replica would hold 8 MB more. The figures below were taken with it in.

A round's signing and verifying went from 21.9 ms to 18.1, and **misses its 5 ms.** Of that, 13 ms is the 400 reports, though they are under 30 ms of work for 32 cores:
[idle virtual cores wake slowly](processor-time.md#what-is-left). With the reports spread over 5 ms of jitter, the round takes 13.3 ms there, and took 5.1 on the
machine whose cores were awake. The rest is 5 ms by itself: 1.9 to aggregate, 1.5 to check the certificate, and 1.2 to sign the header.
One signature for both a report and its result would halve the checks, but changes the published dispatch.

## The leader's loop

The loop encoded each report twice merely to measure it, and checked its bounds a second time. That was over a quarter of the loop's profile. The link now does each
once, and encodings grow in buffers that are used again. A first version copied the caller's buffer there, which made a run of appends quadratic.

With the tables, plain ADMM held to 200 rounds went from 28.5 s to 27.1 on a busy host, and **misses its 23 s.** The wire is 18 s of it.

The public workloads are **still slower than at `2c36cc6`,** although they now take fewer rounds. Seconds for all warm intervals, with no delay:

| | `goc10000-400` | `goc10000-40` | `goc2000-40` | `goc2000-40-congested` |
| --- | --- | --- | --- | --- |
| `2c36cc6` | 1.71 | 0.49 | 0.31 | 0.31 |
| now | 1.89 | 0.56 | 0.33 | 0.37 |

The agents' profiles differ in many small things: one more sync (the date of the inputs that were bid), the exact checks of the final round, and bounds.
