# Hot standbys: what is built, and what is left

[The decision](../standbys.md) has the rules, and their numbers are used here.

With it, a region's two copies vote, and one takes over by itself, in the simulator and on real processes. It deletes `takeover`, terms and `--old-copy-is-off`.
It is kept out of the product because nobody has attacked it or read it a second time, and the sweeps have not been run since the follower began to read the vault.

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
| A held feed | is in `inputs/following.go`: 288 intervals and 16 MiB, in memory. It never replaces a list or a file's rows, or undoes a deletion, which the speaker therefore notes in the vault. Its token is checked again when it is used. It fills the interval of an intent only if the vault had too little to bid, since the old speaker may otherwise have sealed. No model has these rules. |
| A follower's setup | Between intervals it asks for the vault's notes every 5 s, with an empty `Offer`, and fetches the entries. It goes by the withdrawn tokens, settings and `region.json` that it finds. |
| The folder | `config.json` says `"standby": true`. That copy refuses to rotate or consent, and its backup is not the first copy's. `pool rotate --no-standby` gives it up. An old `site.json` only keeps a cold standby from starting. |
| Operators see | `followers_away` in a replica's status, "No backup" in the console, five metrics and `TielineStandbyAway`. The procedure is "Running a standby". |

## What has been run

On the present series:

| | result |
| --- | --- |
| Short tests of `node`, `inputs`, `operator`, `admin`, `folder`, `spool`, `console`, `api`, `agent` and `internal` | pass on `9a199c80`, where everything builds |
| Short tests of `vault`, `replica`, `signer`, `pool`, `bounds`, `sim`, `docs` and `cmd/tieline` | pass on `946b816e`. Two of scripts and one of alerts failed there, and passed by themselves once mended. Scenario 32 was generated again: the follower has the vault before its claim. |
| The slower tests of standbys, copies and tokens in `node`, and some in `sim`, without the sweeps | pass on `946b816e`, but for the one that is deleted below |
| Seven regions on real processes under feeds, with 3 and 5 replicas: enrol a standby, freeze the speaker, hand over both ways, kill a speaker, and kill one with a replica | twice: every write that got 204 is there, and the region is dispatched again. It does not check that no interval was missed. |
| `scripts/lint`, `.ci/quick`, the race detector, the mutants, and the other packages | not run |

On its first five commits only, and on an earlier base:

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

## Tests that a second reader should check

| | |
| --- | --- |
| Deleted with terms | `vault/move_test.go` and the move in scenario 26. In `sim`, an old copy that comes back, a liar that would stop an agent, takeovers behind a partition, and the case "standbys" of lost disks. In `agent`, the two of a standby that waits. In `node`, an edit through a takeover, a cold standby among several folders, and an old copy after new keys. In `folder`, the mark and the term. In `live`, two takeovers behind a partition. |
| Deleted because it then failed | `TestATakeoverDoesNotBidAnEditThatTheAgentNeverRanOn`. A new term made every other folder an old copy. Now an edit in a stopped folder counts when that comes back, unless the setup has changed meanwhile. Decide whether that is right for a copy that has followed. |
| Moved to hot standbys | The rest of `standby_test.go` in `sim` and `live`, `agent/record_test.go` and `standby.txtar`. |
| Now a plain restart | The other uses of a takeover in `moved_setup_test.go` and `copied_folder_test.go`. |

## What is left

| files | step |
| --- | --- |
| `node/inputs/following.go`, `node/spool` | Test a follower's own input files, its 16 MiB, a change of model while it follows, and what it shows of a bid that it did not make. One that was never sent loads counts as fed. It answers no request to read inputs back. |
| `node/inputs/bids`, `node/upgrade`, `tieline vault`, the exports | The vault's map has the new keys `agent/intent` and `deleted`. See that every reader passes over them. |
| `node/admin` | Nothing checks that a standby has the new keys before a rotation is made: `rotate` only says so. A region that has lost its first copy for good has no written way to consent again. A rotation from a stale `pool.json` drops the standby, which only `propose` shows. |
| `node/agent_place.go` | Without terms, only the roll call keeps an old folder of a region with no standby from running beside the live one. Read `SECURITY.md` and the known issues for that. |
| `replica/detours.go`, `notice.go`, `lull.go` | A follower gets no detours. Only a speaker's word overrules a notice. On demand, a speaker with no feed cannot tell that an interval is open, and does not plead. |
| `limits.Timing.Takeover` | An agent's loop is silent during a sync or a long step, and over 1.5 s of that moves the role. Try slow disks and the hard days, and put the takeover into the sum of the time limits. |
| `agent/speaking.go` | A plea for want of links also counts against its copy under rule 12, unlike the model's. |
| `replica/*_test.go`, `vault/*_test.go`, `scripts/mutants` | `speakers.go`, `followers.go`, `lookout.go` and `vault/copies.go` are tested only in whole pools. An empty `Offer` gets a receipt each time, with no ration. No mutant has been run, and `following.go` is not listed. |
| `lab/sim` | The referee lets a fault of either copy excuse the whole region, and only `standbys_test.go` demands more. No attacker uses a half key or lies as a standby. Run all the tests on 2,000 seeds. |
| `lab/live`, `lab/drill`, `bench` | On real processes: a fault at a chosen message, a third of the centres at once, a partition, and the time of 400 regions. |
| `console`, `deploy` | The new label, gauges and alert have no test, and nobody has looked at them. An agent's own page does not say that it follows. |
| `docs`, `README.md` | `protocol.md` and the promises do not describe half votes, and the deployment guide does not set a standby up. Some comments and known issues still speak of a cold standby. |

## Standbys that never start

A standby is seated by any outcome of its roster, whether or not it runs, and removing one takes an outcome. So too many that never start would stop the pool.
`propose` and `consent` now take no more new ones than the pool has halves to spare, and `consent` also counts the copies that most replicas have no link to.

That is a check of the commands, and not a rule of the protocol. With `--offline` it counts only the new ones, so two such amendments in a row can still stop a pool.
The way out is then to make the standbys again from their first copies, and start them. Seating a standby only once it has signed would end the risk, and needs a model first.
