# Hot standbys with half votes

**The problem.** A standby was a cold folder. When a control centre died, its region was held until someone typed `takeover`, and a pool of three refused every interval meanwhile.
[A draft that moved the vote by itself](standby.md) saved two dispatches behind one partition.

**The choice.** Both copies vote all the time, with half a vote each. Only the right to speak for the region moves, so a wrong failover cannot fork.
The [models](../../model/README.md#two-copies-of-an-agent) found that design safe, once it had the further rules that are in bold below.

**Where it stands.** It is built, and `takeover`, terms and `--old-copy-is-off` are gone. [What has been run](#what-has-been-run) and [what is left](#what-is-left) are below.

## The options

A dead copy and one that is cut off look alike, so two copies cannot pass one vote between them unaided. Of A to D, only C's fork was modelled.

| | survives | stops or fails | on the calm path |
| --- | --- | --- | --- |
| A. The pool commits the switch | Any losses, *n* − *q* at a time | The region misses the open interval. A pool of three has no quorum to switch with. | nothing |
| B. An arbiter stores the signer's state | Any number at once | Each operator needs a third site that never rolls back. | a write between sites before each vote |
| C. Leases | Crashes between intervals | Forks beside liars, even with perfect clocks. | renewals |
| D. Speak at once, vote as in A | As A, and no interval is missed | As A | little |
| **E. Half votes, and speak at once** | Any 2(*n* − *q*) copies at once, and one in a pool of three | A standby that is down uses half an absence. | more messages |

## The rules

A pool has *n* regions and a quorum of *q*. What the further searches added or changed is in bold, with the variant that shows why.

**Voting**

1. Each copy has its own voting key, link key and disk, and is a voter by today's rules.
2. A copy counts one half. A region with no standby counts two.
3. A quorum is 2*q* halves, or 2*q* − 1 if that is still safe against under a third: 5 of 6, 6 of 8, 54 of 80. Probes, sightings and settling count alike.
   **So does every test for "more than can be dishonest"** (`COPIES_OVERRULE`).
4. A copy may vote for a dispatch that it has not sealed. A lock still needs the seal.
5. A standby is *seated*, and votes, only if the roster that the outcome before was made under lists it too. Until then its first copy has both halves.
   - **The roster that confirmed that outcome has no say** (`SEATED_BY_CONFIRMERS`).
   - Of the standbys in **any roster that can still commit**, an amendment removes or replaces one at most (`REMOVALS_IN_A_ROW`).
     **Those rosters go back to the one that made the newest outcome.** `signer.Review` went back only to the one that confirmed it (`OLDEST_BY_CONFIRMERS`).
   - **A removed standby's key never comes back** (`RETIRED_KEY_RETURNS`).
   - **While a standby waits for its seat, a probe counts its first copy as one half, and the standby as none** (`PROBE_BY_OWN_SEATS`), unless both answer.
   - **A standby is sighted only once it holds the outcome that seats it, and the leader shakes hands again after that** (`SEEN_BEFORE_SEATED`, `HANDSHAKE_OUTLASTS_SEATING`).

**Speaking**

6. The *speaker* is the run with the newest confirmed claim on the vault. It confirms inputs, reports and seals. A copy that is shown the other's later claim *follows*.
7. A speaker seals interval *k* only once its own *intent* to bid *k* is confirmed in the vault, **and every change in that bid** (`SEALS_UNCONFIRMED_BID`).
8. A new run takes no input for an interval up to the intent that it finds.
9. A follower holds its feed, and answers 202. When it speaks, that fills only what the vault lacks.

**When to claim**

10. A follower claims on command, or if most replicas have not heard **the run** with the newest claim for 1.5 s (`LISTENS_FOR_THE_COPY`).
11. It also claims on the speaker's plea that it cannot bid, **which is signed and names the run** (`UNSIGNED_PLEA`, `OLD_PLEA_COUNTS`), if it could bid itself.
12. **Only a copy that seemed fit and yet could not bid stops heeding pleas,** for the rest of that interval.

## Wrong guesses

- **"An intent ends the loss of a sealed bid."** It does not. A change that comes between the intent and the opening is in the bid, and may be unconfirmed at the seal. The search finds that in 12 steps.
- **"Probes count as votes do."** A replica that is behind counts first copies whole. Meanwhile three standbys, one first copy and the liar commit, and two first copies that are cut off pass its probe: a stale read.
- **"A follower tries once an interval."** With two faults the region then has no speaker although a copy is fit. One plea an interval fails in the same way: a copy with no feed takes the role on a silence, and the other has used its try.
  Our next rule, that a copy which has heeded a plea and then pleaded heeds no more, failed on a link that came back.
- **"Nothing may be committed under an older roster" is a rule of its own.** Taking it out of `seating` broke nothing, since the quorums overlap.

## What was searched

| case | states | result |
| --- | --- | --- |
| 4 regions, 3 standbys, a lying region and replica | 518,566 | safe, saves |
| 3 regions, a centre lost, a lying replica | 146,914 | safe, saves |
| Every replica lies, 3 ballots | 435,634 | one outcome |
| Sightings, 2 standbys seated under a replica with an old disk | 1,031,550 | one header |
| Notices, 3 standbys, one turn | 22,562 | true, stand, and the pool goes on |
| Notices, 1 or 3 standbys, two turns, no agent restarts | 15,136,672; 15,526,044 | the same |
| Notices, 3 standbys, two turns, every replica's key stolen | 80,099 | one outcome |
| Three intervals: enrol three standbys, then remove two | 11,872 | one outcome, fresh probes |
| 2 runs, 3 writes, 2 intervals | 2,115,846 | no input or bid lost |
| The trigger, two faults and a liar, up to six claims | 256,304 | no move undeserved, and a fit copy speaks |
| The seal's wait, with slow gossip | 221,033 | twelve message delays at most |

Notices with a standby, two turns and restarts outgrew 7 GB, and were not searched to the end.

Votes, seats, inputs and the trigger are separate models. `waiting` bounds the wait, but does not show that the replicas charge nobody for it.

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

The first 300 or so seeds of losing either copy found three faults, which the model lacks because its links break both ways at once:

- A speaker that is heard but hears nothing pleaded only when it next wrote. Now it pleads after 1.5 s without a word in an open interval, and the replicas answer one that is kept waiting.
- Such a speaker also misses an outcome, so its plea named an interval that was over. A plea now counts for the next too.
- A follower that had signed a round and then claimed never showed that round as the speaker, and the leader waited out its turn.

## Slow steps, disks and lines

An agent's loop says nothing while it computes or syncs, and its status waits behind a large report. At first that counted as silence, and the wait for a takeover was lengthened by the largest region's work.
That is wrong both ways: a small region waits too long, and a large one that is slower than the estimate loses the role to a copy that must begin the same work from cold.

So the node sends `Busy` from beside the loop, in the urgent lane. A step is excused until the deadline, since the other copy would have the same to compute. A sync is excused for half the patience, so a disk that hangs loses the role in time.
Twice the longest recent sync is added to that, or two slow disks would pass the role to and fro.

These are four regions under steady feeds in the simulator, over three intervals:

| whose syncs take | moves | the intervals | with no standbys |
| --- | --- | --- | --- |
| one speaker's, 1 s | 0 | 1.3 to 3.2 s | 2.2 to 4.2 s |
| one speaker's, 3.5 s | 0 | absent from two | absent from three |
| one speaker's, 8 s | 1 | 4.3 s, and then 0.3 s | absent from three |
| both copies', 8 s | 1 | absent from three | absent from three |
| every agent's, 2 s | 0 | 18 to 33 s, one absence | 38 to 55 s, one absence |

Slow replicas were the worse case, and we had not expected it. Each row adds one change to the row above, with every replica's syncs at 2 s. With no standbys those intervals take 9 to 18 s.

| | moves | saved |
| --- | --- | --- |
| as first built | 12 | 1 of 3 |
| A replica passes on only a plea that outlasts its own lag. | 5 | 2 |
| Its keeper, which pauses while the rounds need a slow disk, runs while a seal waits for it. | 4 | 3, in 19 to 29 s |

The last moves came from writes that the pause had held up through a whole interval. A speaker now begins to count afresh at each outcome, and a paused replica passes on no plea. Syncs of 3.5 s then lost no interval on the one seed that was played. But [seven seeds of twelve did lose one](../reviews/attack-standbys.md#slow-replicas), which was R39.

**The cause was starvation, and not the length of the wait.** A replica answers only for the newest write that it has been offered. A feed that was quicker than its syncs kept moving that, and in one trace a replica gave no receipt for 28 s while the seal waited.
A speaker now writes no later change until the open interval's record is confirmed. That takes seeds 1 to 12 from seven with a refusal to none, and 13 to 36 have none either. It was run only together with the cure of R40, which by itself had made seed 1 fail too.
Those intervals take 17 to 48 s, against 18 to 39 s with no standbys, and 9 of the 36 seeds still have up to four moves. We did not try having a replica answer for an older write, since that would change every pool's messages.

On real processes, 70,000 buses in 40 regions, one of 15,000, on lines of 10 Mbit/s, had no move in a cold interval, two calm ones and a switching.

## A speaker whose clock is behind

It was heard, and by its own clock nothing was due, so it kept the role while its region was left out (R35).

- **The replicas could compare the two copies' clocks.** Not built: a status that has waited for a slow sync looks like a slow clock, and would move the role.
- **The copy judges itself.** The replicas already tell the time to an agent that is behind by more than the patience, and a late message only makes that gap seem smaller. A copy that most replicas have told is unfit, like one with no feed: it pleads, and heeds no plea. That is `unfed` in `model/moving`, and needs no new message.

A jump of ten minutes then showed a second fault. The pause in pleading after a long step was counted by the time of day, so a clock that went back silenced every plea for as long.

We put one speaker's clock back by 6, 30 and 600 s, at four moments from 10 s before the opening to its first round. All twelve runs covered every region within 1.4 s, with one move.
With both copies' clocks put back there is one move, and the region is left out, as one with no standby is. A clock that is behind by less than the patience moves nothing, and delays the interval by as much.

## What a takeover must not bid

**An edit.** With terms, a takeover made every other folder an old copy. Without them, an edit in a stopped folder lay in wait, and was bid at some later failover, at night.
We weighed having a copy with an edit claim when it starts, as a restart bids an edit in a region with no standby. But then a machine that comes back after weeks takes the role and changes the bid by itself.
So a copy that finds the other's write at the head of the vault goes by the vault's setup, unless it was asked to speak.

**An old file.** A follower offered no files until it spoke, and then took any that had been written since its start for new. So one whose feed had stopped put its last file in the place of the speaker's newer one.
The first test of a follower's files found that. It now notes each version that it sees in the vault, and a file counts only if it came after.

## Standbys that never start

A standby is seated by any outcome of its roster, whether or not it runs, and removing one takes an outcome. So too many that never start would stop the pool. So would too many that lack their regions' new keys.
`propose` and `consent` take no more of both kinds than the pool has halves to spare. `consent` also counts the copies that most replicas have no link to, and with `--offline` every standby.

That is a check of the commands, and not a rule of the protocol. The way out needs no outcome: make the standbys again from their first copies, and start them.
Seating a standby only once it has signed would need a record of that in each outcome, and a new model. It would not help against one that stops a moment later.
So as many as `consent` takes can use up all that the pool has to spare, and the next fault stops it. That is R42.

## The cost at 400 regions

These are `goc10000-400-wan`, with `tieline drill --standbys` and without, in turn on a quiet machine of 32 cores. Each figure is the median of five warm intervals. The standbys share those cores, as real ones would not.

| | no standbys, s | 400 standbys, s | ratio of the medians | the standbys' processor time, s |
| --- | --- | --- | --- | --- |
| as first built, with `Busy` | 0.60, 0.62, 0.65 | 0.80, 0.83, 0.84 | 1.34 | 24 to 26 |
| with the three changes below | 0.57, 0.57, 0.58 | 0.63, 0.65, 0.70 | 1.14 | 13 to 16 |
| the same, at 04500fee | 0.60, 0.60, 0.62 | 0.67, 0.72, 0.79 | 1.21 | |

The three pairs of the last row have ratios of 1.11, 1.21 and 1.29, so the margin to a quarter is thin on shared cores.

- Each half key was derived again for every signature, which takes a multiplication in G2. It is now derived once.
- A follower gets no certificates in an interval's first four rounds.
- `Busy` goes only to a replica that has been sent nothing for 0.5 s, and a `Watch` answers only a word that has just come.

The three changes were timed only together. The last two cut the standbys' processor time from 22.2 to 20.7 s on a busy machine, so most of the gain is the first's. The second row also has a cold start of five rounds and not ten, which its processor time includes.
A follower still costs about 25 messages an interval. Briefing only as many followers as the quorum needs would save half of those. We did not build it, since the rest would be asked late just when many copies have failed.

## A region with no standby

Its seal does not wait for the vault, so its saved bid can have a change that was never confirmed, which is L5. **That cannot be ended while such a pool keeps its messages and its speed.**
The disk can be lost just as the seal leaves. So before the dispatch is saved, a correct party must have the bid's changes on its disk, and somebody must know that. That leaves three ways:

| | what it costs a pool with no standby |
| --- | --- |
| Bid only confirmed changes. | An input that comes just before the opening moves to a later interval. On demand, every opening waits for a write. |
| The seal waits for the vault. | See below. |
| The seal names the write, and the replicas give no receipt until they hold it. | New fields and checks, and the same wait for the entries and a sync, at the replicas. A new run must also find entries that no note names. Not built. |

Without any wait, a new run could still take up entries that happened to arrive. That would make L5 rarer, but not end it.

[The second way](standbys-wait-for-all.patch), which applies to 04500fee, was built twice. It has no intent, no wait unless a change is unconfirmed, and the cure of R39. One form waits only until a majority have the note, which is not safe against a liar.
These are seven regions in the simulator, each with a change at the opening: the range of six intervals over three seeds, in seconds.

| | no wait | until a majority have the note | until it is confirmed | messages, with no wait and with the last |
| --- | --- | --- | --- | --- |
| calm | 0.30 to 0.32 | 0.32 to 0.36 | 0.34 to 0.36 | 264 to 270; 270 to 282 |
| the replicas' syncs take 20 ms | 0.44 to 0.52 | 0.46 to 0.56 | 0.50 to 0.60 | 264 to 283; 279 to 298 |
| a replica is down | 0.26 to 0.32 | 0.30 to 0.36 | 0.50 to 0.74 | 221 to 233; 270 to 420 |
| the replicas' syncs take 1 s | 5.7 to 7.0 | 9.7 to 12.1 | 9.8 to 12.2 | 856 to 997; 1,565 to 1,790 |
| the agents' syncs take 0.6 s | 4.0 to 5.5 | 3.4 to 4.9 | 3.8 to 4.9 | 511 to 675; 624 to 785 |
| the agents' syncs take 3.5 s | 26 to 34 | 26 to 35 | 26 to 35 | 1,453 to 2,513; 1,616 to 2,550 |

So the safe wait costs an eighth when all is calm, and doubles an interval with a lost site. We had blamed the agents' slow disks, but with later changes held back those cost no time.
A lost export of a change that never got 204 is the smaller harm, and an operator who disagrees can run a standby.

## What has been run

| in the simulator | seeds | result |
| --- | --- | --- |
| Either copy is killed, frozen or cut off at some message | 81000 to 82999 | Each interval is saved within 10 s, with nobody absent or named. The fault's moment came in 1,789. |
| Pools of 3, 4 and 7 lose a third of their speakers and a replica at once | 84000 to 85999 | Each interval is saved within 10 s, with nobody absent or named. |
| Mixed faults and liars, judged by the referee | 84000 to 84099 | no promise broken |
| 40 regions lose a replica and 14 speakers at once, under steady feeds | 84000 to 84005 | saved in 2.3 to 3.2 s, with nobody absent, and every confirmed input in its bid |
| 1,000 handovers under steady feeds | one run | no interval missed, no input lost, nobody named |
| All first copies are split from all standbys; a leader keeps the old speaker; one liar cries silence; a link flaps; every standby is enrolled in a partition | 84000 to 84099, each | pass |

In 7 of those 100 seeds the old speaker had a change on its way when the test cut it off, and rightly did not seal. The test demands its seal, so it now stops that feed a second sooner.

The first row was run before the second reading's fixes, and the others after the first of them. A seed takes 0.5 to 3 s of a core.
A pool with no standby had the same frames at the same times in 12 seeds of mixed faults, with half votes and without. That was not repeated after `Busy`, which only a speaker with a standby sends.

These were run with the cures of R35, R39 and R40, on top of a71e1d42. None failed.

| in the simulator | seeds | result |
| --- | --- | --- |
| Either copy is lost at some message; a third of the speakers and a replica are lost | 194000 to 195999, each | as above |
| The split, the leader that keeps the old speaker, the liar, the flapping link, and the enrolment in a partition | 191000 to 192999, each | pass |
| Every kind of drawn pool, with standbys | 400: the first 50 of each 250 from 194000 | no promise broken |
| 40 regions lose a replica and 14 speakers | 193000 to 193002 | saved in 2.3 to 2.6 s |
| 1,000 handovers | one run | as above |
| Mixed faults in a pool with no standby | 5 to 8 | the same frames at the same times as without those cures |

The rows below were run again at 04500fee, and passed, but for the one of 40 regions, which was not repeated.

| on real processes | result |
| --- | --- |
| In a pool of three, a speaker, a first copy that follows or a standby that follows is killed, frozen or cut off, in the first, the final or the confirming round | All 72 intervals are optimal, with nobody absent. A lost speaker makes one take about 1.8 s. |
| All first copies, or all standbys, are cut off for 6 s, and the others have every replica | Nothing is saved meanwhile. |
| Three regions lose one centre and the leader, and seven lose three and the leader | saved, with nobody absent |
| 40 regions of 2,000 buses, on the clock, lose the leader and 14 speakers in the first round | saved in 2.34 s, with nobody absent. The judge finds the optimum of the inputs, which were sent once an interval. |
| Seven regions under feeds: a freeze, handovers both ways, and kills of either copy, with 3 and 5 replicas | Every write that got 204 is there. |
| The deployment guide, as written | passes |

## Tests that went with terms

| | |
| --- | --- |
| Deleted with terms | `vault/move_test.go` and the move in scenario 26. In `sim`, an old copy that comes back, a liar that would stop an agent, takeovers behind a partition, and the case "standbys" of lost disks. In `agent`, the two of a standby that waits. In `node`, an edit through a takeover, a cold standby among several folders, and an old copy after new keys. In `folder`, the mark and the term. In `live`, two takeovers behind a partition. |
| Written again | `TestATakeoverDoesNotBidAnEditThatTheAgentNeverRanOn`, for two copies that run. |
| Moved to hot standbys | The rest of `standby_test.go` in `sim` and `live`, `agent/record_test.go` and `standby.txtar`. |
| Now a plain restart | The other uses of a takeover in `moved_setup_test.go` and `copied_folder_test.go`. |

## What is left

- A follower gets no detours, so a broken link to the leader can make its half late. Only a speaker's word overrules a notice.
- On demand, a speaker with no feed cannot tell that an interval is open, and does not plead.
- A follower that has never been sent loads counts as fed, since its feed may be files.
- A takeover needs 1.5 s and a claim. With a patience under 2 s, the region can be left out of that interval.
- A follower's empty `Offer` gets a receipt each time. Only its share of the replica's loop bounds that.
- A first copy that is made again may not know of the old one's last consent, like one that is restored from a backup.
- Without terms, only the roll call keeps an old folder of a region with no standby from running beside the live one.
