# Replica keys that had just been retired still counted, until the next outcome

**How it showed.** All three replicas were given new keys between two intervals. Whoever held all the old ones could then put a refusal of the next 999 intervals in a replica's ledger, or put any party in the last turn, which never ends. A first cure covered only the refusals that a running replica was sent. One that restarted still took such history from one peer. A forged lock also stopped the agents from confirming any other, and released voters from a dispatch that might be saved.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** An outcome that was committed or locked under the old roster must outlast the amendment, so its signatures counted in full until [an outcome under a later one](retired-keys.md).

**Fix.** There is now [one rule](../../../docs/protocol.md#retired-keys): what only retired keys have signed is its sender's word. A refusal or a lock needs so many senders that one is honest, or the party's own stored memory of having signed. Only that memory lets it release a lock, and the signer sees to that. Turns and round numbers are never taken from such keys. Replicas that restart in different turns could then wait for each other for ever, so one that is behind signs off its own turns, with its new key, until it has caught up. Two cases were left, and were cured later: [a refusal that one replica had confirmed](own-lock-vouches-for-retired-keys.md), and [a lock on a refusal that nobody had signed](../consensus/forged-lock-on-another-refusal.md).

**Test.** The tests whose names begin `TestKeysThatWereJustRetired`, and those in `retired_test.go` of the packages `replica` and `signer`. `TestAGenuineRefusalOutlastsAChangeOfKeysAtAnyMoment` and `TestReplicasInDifferentTurnsMeetAgainAfterAllTheirKeysChange` show that honest replicas go on. So does `TestChangesOfKeysAmidRefusalsAndLostMessagesLeaveNobodyWaiting`, which found that a first form of the cure could leave a replica a turn behind for good.

**Cost.** A voter stores one more ballot when it signs for a refusal. If keys change just as the replicas alone have locked a refusal, one that has lost its disk must wait for a majority that hold that lock. If over a third of the agents are locked on a dispatch at that moment, the refusal needs every replica. A replica on an old disk that `tieline restore` did not fill needs a majority of its peers to pass such a refusal in history, or must be emptied.
