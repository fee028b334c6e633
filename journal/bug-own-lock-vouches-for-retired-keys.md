# Retired keys can commit a refusal that only one replica has confirmed

**How it showed.** The replicas alone certify a refusal, one of them confirms it, and the keys change. A hostile replica with all the old keys forges the other receipts. The first replica commits that refusal, though the others may commit another outcome with the agents.

**Cause.** A replica takes a refusal that rests on retired keys from one sender, if it is locked on it.

**Fix.** Still open. The replica cannot tell this from a run in which the sender is honest and alone has all the receipts, while the rest are away. We tried asking for a majority of senders here too, and that pool then stops although a majority of its replicas and all its agents are up. A cure would have the sender vote again, under the new roster, in an interval that it has closed. That was not tried.

**Test.** `TestRetiredKeysCannotCommitARefusalThatOnlyOneReplicaHasConfirmed` is expected to fail.

**Cost.** None.
