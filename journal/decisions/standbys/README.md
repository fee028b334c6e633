# Hot standbys: what is built, and what is left

[unfinished.patch](unfinished.patch) is a series of five commits on `fd8a64d5`. Apply it with `git am`. [The decision](../standbys.md) has the rules, and their numbers are used here.

Only the short tests were run again on that commit, and the runs below are from a little earlier.

With it, a region's two copies vote, and one takes over by itself, in the simulator and on real processes. It is kept out of the product because a follower still turns its feed away,
and because the cold standby, its documents and its tests have not been replaced.

## How it is built

| | |
| --- | --- |
| Keys | Both copies derive all their keys from the region's one seed, so a rotation renews both. The roster lists the standby's link key, and a half key for each copy. |
| Seats | The first copy votes with the region's whole key until the standby is seated, and then with its half key. So a bitmap can be counted without knowing the outcome before, and no copy sends two shares. A region counts two halves at most. |
| A new standby | is one that some roster since the outcome before did not list. So one that is removed and enrolled again needs no new key, and a lost one is rebuilt like any agent. |
| The replica | addresses roles. `pool.Agent` is a region's speaker, and `pool.Standby` its follower, and `replica/speakers.go` swaps them on the way in and out. Attendance, reports and seals therefore did not change. |
| The speaker | is the copy of the newest claim that the replica holds. A note names its copy by a `Term` of 1. A report does not name its run: its date already decides between incarnations. |
| A follower | gets an `Outline` of each round, the certificates, locks, receipts and outcomes. A replica's `Watch` tells it of silence, and carries a `Plea`. |
| `tieline handover` | leaves a file in the folder, which the agent removes once it speaks. |

## What has been run

| | result |
| --- | --- |
| A pool with no standby: 12 seeds of mixed faults, with the patch and without | every frame and its time are the same |
| Either copy killed, frozen or cut off at some message | 2,000 new seeds pass, each interval within 10 s and with nobody absent. The fault's moment came in 1,782. |
| Mixed faults and liars with standbys, judged by the referee, seeds 1000 to 1299 | no promise broken; run before the three fixes below |
| 40 regions lose a replica and 14 speakers at once, 8 seeds | saved in 3.2 s at most, with nobody absent |
| 1,000 handovers under steady feeds, in the simulator | no interval missed, no input lost, nobody named |
| A warm interval of 400 regions, in the simulator, which charges no processor time for votes | 420 ms with standbys and without; 24,713 messages against 14,023 |
| Three regions on real processes, once, with no feed: enrol all, kill a speaker and a replica, hand back, freeze a speaker | all 7 intervals saved; each takeover came about 1.5 s after the fault, and before the next opening |

The first 300 or so seeds of the second row found three faults, which the model lacks because its links break both ways at once:

- A speaker that is heard but hears nothing pleaded only when it next wrote. Now it pleads after 1.5 s without a word in an open interval, and the replicas answer one that is kept waiting.
- Such a speaker also misses an outcome, so its plea named an interval that was over. A plea now counts for the next too.
- A follower that had signed a round and then claimed never showed that round as the speaker, and the leader waited out its turn.

## What is left

| files | step |
| --- | --- |
| `node/inputs`, `node/operator`, `node/spool`, `docs/agent-openapi.yaml` | Rule 9: a follower holds its feed, answers 202, and fills only what the vault lacks. Today it answers 503. Then give `agent.Config.Fed`, and have `/readyz` ask for a current feed. Test a follower's own input files, and what it shows of a bid that it did not make. |
| `vault/recall.go`, `vault/copies.go` | A follower should read the vault ahead of time. Today it reads it after its claim. |
| `node/inputs/bids`, `node/upgrade`, `tieline vault`, the exports | The vault's map has a new key, `agent/intent`. The agent hides it from the store. See that every other reader passes over it. |
| `node/agent_setup.go`, `node/agent_tokens.go` | A follower keeps no `region.json`, settings or withdrawn tokens up to date until it speaks. **So a withdrawn token still reads set points there.** |
| `node/admin`, `node/folder`, `cmd/tieline` | A rotation must reach the standby's key file first. There is no command that removes a standby. `consent` should warn that standbys which are enrolled and not running stop the pool: see below. A backup must keep `site.json`, or a restored standby starts as the first copy. Only the first copy should consent. |
| `agent/standby.go`, `vault/move.go`, `node/standby.go`, `node/folder/standby.go`, `cmd/tieline/takeover.go` | Delete `takeover`, terms, `--old-copy-is-off` and `Copy.Copied`, and make `--hot` the only kind. Keep the roll call. Old notes have terms in what is signed, so the field stays. Their tests are `standby_test.go` in `sim`, `live`, `agent` and `spool`, and `moved_setup_test.go`, `copied_folder_test.go` and `old_folder_start_test.go` in `node`. |
| `node/metrics.go`, `replica_metrics.go`, `replica/snapshot.go`, `console`, `deploy/prometheus` | Only `tieline_follows` and `tieline_votes` exist, and are not documented. Add the spare halves, the console and an alert. `tieline_agent_links` now counts both copies, so its alert no longer fires when it should. |
| `replica/detours.go`, `notice.go`, `lull.go` | A follower gets no detours. Only a speaker's word overrules a notice. On demand, a speaker with no feed cannot tell that an interval is open, and does not plead. |
| `limits.Timing.Takeover` | An agent's loop is silent during a sync or a long step, and over 1.5 s of that moves the role. Try slow disks and the hard days, and put the takeover into the sum of the time limits. |
| `agent/speaking.go` | A plea for want of links also counts against its copy under rule 12, unlike the model's. |
| `replica/*_test.go`, `vault/*_test.go`, `scripts/mutants` | `speakers.go`, `followers.go`, `lookout.go` and `vault/copies.go` are tested only in the simulator. No mutant has been run. |
| `lab/sim` | The referee lets a fault of either copy excuse the whole region, and only `standbys_test.go` demands more. No attacker uses a half key or lies as a standby. Run the other tests on 2,000 seeds. |
| `lab/live`, `lab/drill`, `bench` | The first three tests on real processes, under feeds. The time of 400 regions there. |
| `docs`, `CHANGELOG.md`, `SECURITY.md`, `README.md` | Only `formats.md` is written. The deployment guide, the procedures, the promises and the step from a cold standby remain. |

## A risk that the design keeps

A standby is seated by any outcome of its roster, even a refusal, whether or not it runs. If more are enrolled and never started than the pool has halves to spare, it stops at the next interval.
They cannot then be removed, since that goes one at a time with an outcome between. The way out is to make them again from their first copies, and start them.
