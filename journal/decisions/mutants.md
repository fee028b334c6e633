# Making the checks able to fail

**Problem.** An audit planted nine bugs, each the removal of one check, and every test passed with each of them. The tests
played whole pools, in which a second party's check hides the loss of the first's.

**Options.**

| option | cost | why not |
| --- | --- | --- |
| A patch for each bug, as in `simulator/` | a build and a test run each | The audit's nine named files and functions that a rewrite removed. It also covers only what someone thought of. |
| Find the checks by parsing; compile once with a switch in each | 996 checks in 58 s on 8 cores | Chosen. |

Each term of a condition is a mutant of its own, because most checks are several joined by `||`. A first run records which
tests make each term decide something, so only those are run again, and a term that no test reaches costs nothing. The simulator
is left out on purpose: it is slow, and a seed does not say what a check is for.

**What it found.** With the tests as they stood, 176 of the 316 conditions in `protocol` and `document` could be removed without
those packages' tests noticing, among them the whole check of a double report. Tests that hand one agent or one witness a single spoiled message now
catch nearly all. `scripts/mutants/harmless.txt` gives a reason for each of the rest, and lists apart the few that still lack a test.

Writing those tests also found a bug. A witness could pass a leader's proposal on to the agents dressed as a new dispatch. They kept
that copy, could not sign it, and dropped the true one as a repeat. A header now fixes which kind it is.

**Wrong guesses.**

- That a test which fails a bad message tests the check that it is named for. The first test of a forked outcome signed the fork
  under an old roster too, and passed without the check of the fork. The tests now name the reason that they expect.
- That a condition is a check or is not. About one in fifteen only saves work, or repeats what another check has seen. Telling them
  apart took reading, so the list holds a sentence for each.

## After N-1

N-1 had been tested by whole markets and whole pools, and 131 removals went unnoticed. Listing the checks of the seal in package
`secure` and around it showed some 50 more. Most needed a bench with contingencies, so `pooltest` now plays such a pool, with a leader
that can be made blind to emergency ratings. One check was redundant and is gone: a witness checked a dispatch's interfaces twice.

The tool no longer runs the long tests. With them it had not finished after 10 minutes on 10 jobs, since a harmless removal runs
every test that reaches it. Without them it takes 3 minutes on 16 jobs of a busy machine, and 30 minutes of processor time.
The leader's and the witnesses' screening, the pairs' evidence and the validation of notes are not listed yet.

## Bugs that are not the removal of a check

The tool covers neither `node`, the mirror and the client, nor a wrong variable or a missing sync. So 30 such bugs were written down
from the code alone, before any test had been read or run: 20, and 10 in reserve. Each was applied alone with `go test -overlay`
and met its own package's tests. What was left met the packages above it and the long tests, all at once, and a failure was then traced to one bug.

**At the first try the tests caught 16 of the 20, and 4 of the other 10.** The reserve was run beside the first 20, so it says nothing about the new tests.

| where | caught | survived |
| --- | --- | --- |
| `disk`, `ledger` | | the store appends after a failed sync; a leftover segment's removal is not synced; nor is a format's mark‡ |
| `transport`, `operator`, `api` | a link gets another key's limits†; pruning confuses two ratings; a failed read is cached; a later interval's restatement mends a loss‡; a stranger counts as local‡ | |
| mirror | an old answer vouches for a later read; excerpts are shelved under one interval; a failed list of proofs counts as empty | each read adds the proofs to a kept record again‡; a refused interval is shown as in force‡ |
| client | retired keys sign the very next interval; the oldest answer wins; history repeats a refusal | a history that passes over just one dispatch is no fork‡ |
| `protocol` | a restarted agent acts twice; a lock is checked against the present roster†; a read does not wait for a lock; an old program is not sent the switch | one replica makes an agent start over; a late status takes back a handshake‡; a region is blamed by its number, not its index‡ |
| `power` | a shifter's sign in an interface†; a pair priced in the wrong direction; the wrong winding is out; a held flow's sign†‡; a load loss on the wrong base‡ | a rewind keeps its count of what is unmet |

‡ From the reserve. † Caught only by another package's tests.

Each survivor now has a short test, which fails with the bug and passes without. So have the link's limits and the lock's roster, which only
whole pools had caught. The rewind is all but harmless, since any limit that is added resets the count, so its test looks at the count itself.
None is in `bugs.txt`, which can only switch off conditions in the functions that `checks.txt` lists.

Not everything was run against the survivors: not the seed campaigns or `check/`, only part of the second pass, with ADMM rounds, of the simulator
and of `replica`, and only the short tests of `coordinator` and `solve`.

**Wrong guess.** That a test which fails the disk at every point covers its syncs. All three bugs in `disk` and `ledger` survived. The simulated disk
forgets nothing when a sync fails, and no test had cut the power just after a mark was made, or after a full disk had left half a segment.
