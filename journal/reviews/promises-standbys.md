# Standbys and outlooks, checked from outside

A short check on real processes, by someone who wrote none of the code. **No run lost an input or a dispatch, or gave a wrong answer.**
The machine had three to six runnable threads for each core, so no time here is a measurement. [The changed tests](changed-tests-hard-days.md) were read beside it.

## Finds

| find | state |
| --- | --- |
| `check/documents.py` rejected the file of any pool with a standby or a register, and counted no halves. | Mended, with tests that failed before. |
| A new standby does not take over in the first interval after its amendment, since it is not seated. A region whose speaker was cut off then was left out. | It is the design, but P81 had no such condition. It has now, and the procedure says so. |
| A follower answers `shared_unknown` for every dispatch, so it shows no overload that a neighbour lists. | The API's text now says so. |
| SECURITY.md admitted that an outlook shows private headroom, which P69 denies. | It is S10. One false outlook showed the limits of 20 more units. |

## The runs

Each had 600 buses and new seeds. All had 13 regions, three replicas and the whole market but for stores, unless the row says otherwise.
A deadline of 60 s means the program with a clock that can be set. The others ran it unchanged.

| commit | scenario | seed | deadline, s | standbys | outlook | saved | partial | faults |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `4e5f1cad` | `chaos` | 7302 | 14 | | 3 | 16 of 16 | 2 | 24 |
| | `chaos-aimed` | 7303 | 60 | 3 | | 16 of 16 | 0 | 55 |
| `90a9761f` | `takeovers` | 7301 | 60 | 3 | | 39 of 39 | 0 | 15 |
| | `takeovers`, in a bare market | 7305 | 29 | 3 | 3 | 11 of 11 | 0 | 7 |
| | `chaos`, 7 regions and 5 replicas | 7304 | 60 | 2 | | 19 of 20 | 3 | 46 |
| | `leader-lies-faults` | 7306 | 60 | | | 12 of 12 | 0 | 4 |
| | `power-cuts` | 7307 | 60 | 3 | | 13 of 13 | 0 | 80 |
| `f4a22f09` | `chaos-aimed`, 7 regions | 7308 | 60 | 2 | | 22 of 22 | 0 | 71 |
| | `regions-cut` | 7309 | 19 | | 3 | 10 of 10 | 6 | 8 |
| | `inputs-old` | 7310 | 60 | | | 12 of 12 | 0 | 6 |

The one refusal had no quorum. The 20 takeovers took 1.5 to 1.9 s. All 105 pieces of advice verified, and followed the ledger's dispatch.

Three verdicts were failures at first:

- **Seed 7303** failed P51 for its followers' `shared_unknown`. The same record passes the check below, without a second judging.
- **Seed 7301, at a deadline of 14 s,** failed P81 and P28. The patience was then 1.56 s, which is below what those assume. Nine takeovers took longer, and one region missed an interval, as the procedure warns.
- **Seed 7301, at 60 s,** met the standby that was not seated. Later the scenario waited for a step that it never saw, though the pool went on, and was stopped with no verdict. It now waits for the seating, and sets its trigger earlier.

## The rig's patch

It has had no second reader.

- Its own verifier counts halves, and encodes standbys, outlooks, a register's `not_before` and a start's `mwh`. It takes a genuine start, and rejects one with another `mw` or `mwh`.
- `takeovers` kills, empties, pauses or cuts off a speaker at some step, and demands the other copy within the patience. Feeds write to both copies. A write that got only 202 may be bid, like one with no answer.
- A region may be absent only if both copies were away. A copy may say `shared_unknown` if its log has no seal of that dispatch and the other's has.
- The crowd of readers and desks leaves out regions with standbys. Their racing feeds remain.

## Not tried

Stores, liars beside standbys or in an outlook, `handover`, removing a standby, wrong clocks, and whether advice has the right figures. Nor was any large grid.
