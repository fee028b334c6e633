# Retired keys could commit a refusal that only one replica had confirmed

**How it showed.** The replicas alone certify a refusal, one of them confirms it, and the keys change. A hostile replica with all the old keys forges the other receipts. The first replica committed that refusal, though the others could commit another outcome with the agents.

**Found by.** The work on [keys that had just been retired](keys-just-retired.md).

**Cause.** A replica took a refusal that rests on retired keys from one sender, if it was locked on it. It could not tell this run from one in which the sender is honest, alone had all the receipts, and has committed and so votes no more. Asking for a majority of senders stopped that second pool.

**Fix.** The second run no longer exists. A replica that has every receipt for a refusal stores that fact and says so in its status. Without the agents, it commits the refusal only once every peer has said the same. So a replica now takes such a refusal from one sender only if it saw all the receipts for itself, before the keys changed. If some replica has not seen them, no honest one has closed the interval on its own, and they vote again under the new roster. A liar can withhold its word, but it could already withhold its receipt.

**Test.** `TestRetiredKeysCannotCommitARefusalThatOnlyOneReplicaHasConfirmed`, `TestARefusalWithoutTheAgentsIsCommittedOnceEveryReplicaHasSeenItsReceipts` and `TestARefusalByKeysThatWereJustRetiredIsTakenOnlyIfItsReceiptsWereSeenBefore`. `TestARefusalThatOneReplicaOfFiveHasCommittedOutlastsAChangeOfKeys` shows that honest replicas go on.

**Cost.** A refusal without the agents takes one more message and one more write at each replica, and a replica's status has one more flag. A liar can still close the interval at one replica alone, which at such a moment [stopped the pool](../consensus/refusal-completed-at-one-replica.md), until a later cure.
