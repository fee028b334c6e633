# Attack on the work that now overlaps

A reviewer who wrote none of it attacked the changes made for speed since `4bc82d3c`: the dispatch that is sealed during a wait, thinking ahead,
packing, audits on full lines, and the newest outcome in memory. Sweeps were compared with that commit. No fork, loss or wrong answer was found.

## Found

| | cause | cure |
| --- | --- | --- |
| An honest auditor that was cut off for 2 s was left out, against promise 9. It needed no liar. | After one reminder it asked no replica again for a whole patience. | It asks again when a replica reconnects, or repeats the dispatch: `TestAnAuditorThatIsCutOffForLessThanThePatienceIsCovered`. 108 variants then held: cuts of either way for up to 4.5 s, five regions absent, and a replica that withholds. |
| The simulator's forging leader could no longer have a dispatch signed that left a region out. This was found by reading. | It vouched only for the true round. | It vouches for its story. |

## Tried, and held

| change | what was tried |
| --- | --- |
| The early dispatch | 288 pairs of faults, with 3 and 5 replicas. A region is silent, or returns after 3.3 to 4.7 s. At the dispatch, its audit or its vouch, a leader, a witness, an agent or all replicas crash, pause or are cut off. They were played again under N-1 with both methods. All were saved, with the region in if it returned, in 13.3 s at worst. |
| | 164 runs with a liar, under each method: a leader that withholds its vouch, which costs its turn and 1.7 s; agents that spoil, stall or desert; an agent that speaks for a moment every few seconds. The longest took 9.8 s. |
| | A cut, pause or restart of 4.2 to 5.25 s, in steps of 50 ms. The patience ends where it did. Before and after, a restart of 4.7 s may be too long. |
| Thinking ahead | Slices with 90,000 priced pairs, 30,000 rooms, or wild angles with every line asked for, on 1,900 buses. The dearest step took 0.4 s of processor time. |
| | A lie on a fork before every step, with N-1, losses and reserves, changes no byte of any round: `TestALieThatAForkHasTakenChangesNoRoundOfAMarket`. |
| A resumed audit | In the tests of audits, each check of a brief was begun, dropped and then made twice, with the same verdict. |
| Showing a dispatch beside its check | 33,000 altered outcomes that decode. None panicked, and none that differed was taken. |
| All together | Seeds 9910000 to 9910299 of the mixed, attack and siege campaigns, and 200 from 9930000 under ADMM. 150 from 9920000 of the secure sieges, coups, endgames and fuzzing. Three drills under the race detector: `rts-gmlc-3-market`, `ieee118-4-censor` and `goc2000-40-absent`. |

## Only read

- **Nonces.** A second dispatch must close on a later round, and the signer erases a nonce at its first use. A seal binds nobody, and a later leader can carry a dispatch only with its lock.
- **The sum of the time limits** stands. A large region's extra time and the early dispatch both end when the pool hurries. Audit replies reset only the idle clock, and never a leader's share. No region large enough to get that time was played.
- **The unpacker** bounds every count and distance, and the read limit counts unpacked bytes.
- **Lengths.** Reports that are passed on are not packed, but a round's slices are, on a thin line between replicas. An agent that also taps that line could bid so that its slice holds a guess at seven bytes of another's, and look for a shorter frame. We built no such attack.
- **The newest outcome** is offered only after the ledger's write.

## Changed tests

Every test that was changed in that range is as strict as it was, but for these two.

- The test that no dispatch goes out during the wait now demands that no agent signs one, against a lying witness. That is the property which the old one stood for.
- `TestARegionsReturnCostsNoLeaderItsTurnWheneverItComes`, which is new, had its sweep shortened by one heartbeat. The longer one was wrong: `4bc82d3c` leaves a region out after just the same cuts.
