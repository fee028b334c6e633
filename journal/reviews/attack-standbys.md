# An attack on hot standbys

Someone who had not written [them](../decisions/standbys.md) read the code for an hour, and proved each find with a test that failed. The tests are in the two files `attacked_standbys_test.go`, of `sim` and `node`.
Most finds have one cause: **code that knows of regions or speakers, where it had to know of copies.**

## What was found

| | what happened | it took | cause, and cure |
| --- | --- | --- | --- |
| 1 | A saved bid lacked an input that had got 204. | A lying leader, a first copy that is cut off, and an amendment that removes the standby and reaches that copy first | The copy stopped writing intents at once, while the standby could still claim at the other replicas. It now stops after an outcome without the standby. |
| 2 | An interval had neither an outcome nor a notice, for as long as the faults lasted: 36 of 80 seeds of `Exodus`. | Too many first copies lost, and replicas in a star | Standbys spoke for every region, so the replicas "heard a quorum" and opened no detour to each other. They now count halves too. |
| 3 | A copy in a new folder could not start. | One lying replica | It passed the roll call to the twin, whose answer has the same key. The answer now names the copy. |
| 4 | A pool of three refused every interval, after 214 claims in two, beside a sound standby. | A speaker that crashes at each opening, and is back within a second | A restarted copy claimed at once, and so was never missed. At its second restart in an open interval the other copy now comes first. |
| 5 | An interval took 17 s. | A follower that restarts while its half is needed | The leader skipped only the round numbers that speakers had reserved. It now skips the followers' too. |
| 6 | The role moved every 2 s until the interval ended. | Files that stop at both copies, under `wait_for_inputs` | Rule 12 asked whether a copy was fed when it pleaded, and not when it claimed. It now moves there and back once in an interval. |
| 7 | A replica queues a receipt for each offer, up to 4,000 a second, while its vault is paused. This was R40. | A lying follower | It is now owed one. |
| 8 | A region is left out beside a sound standby. This was R35. | A speaker whose clock is behind | See below. |
| 9 | Intervals are refused that a pool with no standbys saves. This was R39. | Syncs of 3.5 s at every replica | See below. |

### A speaker whose clock is behind

It is heard, and does not plead, since by its clock nothing is due. Four seconds delay the interval by as much. With thirty, a pool of four leaves the region out, and a pool of three waits.
The replicas know, from its heartbeats, and could call it silent. But two copies often share a source of time, and would then pass the role to and fro. A cure must compare their clocks, and belongs in `model/moving` first. [It has since been cured](../decisions/standbys.md#a-speaker-whose-clock-is-behind).

### Slow replicas

The test of such disks played seed 1, and passed. Of seeds 1 to 12, seven refused one of four intervals, and none did without standbys.
[The cause has since been traced and cured](../decisions/standbys.md#slow-steps-disks-and-lines), and the test plays all twelve.

## What the simulator has gained

- **Liars.** `Pretender` claims for either copy by lot at each replica, pleads, says that it is busy, and votes with any of three keys. `Meddler` crosses and repeats the copies' messages, with forged claims. `TwoOutlines` tells the followers another round. `Padder` counts a whole key with its halves. Every hostile agent can now be a standby.
- **Liars that got nowhere.** The forgers filed a copy's share under its region's whole key, so with standbys none could make a certificate. They now use its half.
- **The referee** counts a copy's trouble as one half. That excuses its region only if both copies have trouble, or the speaker has some that leaves it running, or the patience is under three takeovers.
- `Reseat` enrols and removes standbys amid faults. Bids are held to confirmed inputs wherever the outcome's roster, or the one before, lists a standby.

## What held

| | seeds |
| --- | --- |
| `Attack`, `Siege`, `Exodus`, `Endgame`, `Unlucky` and `Mixed`, with faults at either copy, under the stricter referee | 900 |
| Standbys that come and go amid mixed faults | 600 |
| The four new liars: none stops the pool or moves another region's role, and the lie to the followers is named | 4 of each |

A speaker that is 3 s slow either way, loses 70% of its frames or has a full disk loses the role once, and no interval suffers. An outlook covers the region whichever copy speaks.

## What was only read

- **Counting.** `HalvesIn`, the tally, the referee and `verify.py` agree that a region has two halves at most. The client uses the product's count.
- **Naming.** No pair of reports from two copies convicts: each run draws its incarnation, and answers only updates on its own reports.
- **A held feed** replaces no list and undoes no deletion. But a request that the speaker has turned away stays with the follower, which answered 202. It fills its interval later, if it then passes the checks.
- A run that finds an intent answers 409 for that interval. So under `wait_for_inputs`, a region is left out if its speaker dies in the last 5 s before an opening, and the loads come after the takeover. That is rule 8.
- A replica gives its receipt if it reaches a quorum of speakers, whatever has become of the followers. A notice may then be ruled out. No seed showed it.

## The tests that the standbys changed

| test | verdict |
| --- | --- |
| `probe`, `pool/voters_test.go`, `old_folder_start_test.go`, `TestOnlyAFreshAnswer…`, `TestACopyDeclines…`, `TestACopyWithdraws…`, the other restarts in `moved_setup_test.go` | As strict. `TestACopyDeclines…` waits for `Verdict`, but a start waits only a second, so it shows more than the product does. |
| `TestAStandbyTakesOverWithinThePatience…`, `TestAStandbyHasEveryChange…`, `TestNoOnePartyHasARegionLeftOut…`, `agent/record_test.go`, `standby.txtar` | As strict, on hot standbys. |
| The referee's `those` | **Was looser**: one copy excused its region. Mended. |
| The case "standbys" of lost disks | **Was dropped**, though hot standbys can be blank too. Restored, with an old replica as well. |
| `TestALiarCannotStopAnHonestAgent` | **Was dropped.** Nothing stops an agent now, but replayed and forged notes could move the role. `Meddler` plays those. |
| `TestAFolderWithNewKeysStarts…` | **Is looser**: its region no longer moves first. `Reseat` removes standbys that speak. |
| `TestATakeoverDoesNotBidAnEdit…` | Was dropped when it failed. Its author has restored it, as strict. |
| `TestAStandbyDoesNotKeepTheOtherAgentsOfItsProcessDown` | **The behaviour is gone**: a cold standby of format 3 or 4 among several folders now stops the start of all, and says what to do. Not restored. |
| Two takeovers behind a partition, in `sim` and `live` | `TestFirstCopiesAndStandbysSaveNothingApart` is stricter, but only in the simulator. |
| `vault/move_test.go`, `TestAnOldCopy…` (two), `TestAStandbyThatWaits…`, `TestAStandbyNeitherVotes…`, `TestMakingAStandbyMarks…`, `TestAnEditCountsInTheLiveFolder…`, the move in script 26 | Their subject, terms, is gone. With it went a guard: an old folder of a region with no standby, started in its usual place, no longer stops by itself. |
