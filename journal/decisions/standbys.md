# Hot standbys with half votes

**The problem.** A standby is a cold folder. When a control centre dies, its region is held until someone types `takeover`, and a pool of three refuses every interval meanwhile.
[A draft that moved the vote by itself](standby.md) saved two dispatches behind one partition.

**The choice.** Both copies vote all the time, with half a vote each. Only the right to speak for the region moves, so a wrong failover cannot fork.
The [models](../../model/README.md#two-copies-of-an-agent) found that design safe, once it had the further rules that are in bold below.

**Where it stands.** The product counts votes in one place, `pool.Voters`, and an agent with a cold standby [seals only what its vault has confirmed](../bugs/inputs/slow-disk-lost-a-sealed-bid.md#a-takeover-after-the-seal).
For a pool with no standby, those two changed no frame and no time in 12 seeds of mixed faults. The rest is [a patch, with a list of what is left](standbys/README.md).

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
     **Those rosters go back to the one that made the newest outcome.** Today `signer.Review` goes back only to the one that confirmed it (`OLDEST_BY_CONFIRMERS`).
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
