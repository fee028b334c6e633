# A refusal that one replica of five had committed stopped the pool when keys changed

**How it showed.** In the simulator, five replicas refused an interval by themselves, and only one of them got all the receipts. Then a replica was given new keys, and two were away or came back on old disks.
The other replicas never committed the refusal, or anything after it. A random sweep of such faults stalled in 6 of 717 runs, all with five replicas.

**Found by.** A developer or a second reader, while the review's bugs were being mended.

**Cause.** History that [rests on retired keys](../keys/retired-keys.md) needed two senders of four, and only one had it. With two replicas away, the two that held its lock were too few to put it forward again.
Replicas on old disks would not help, since they [take such a lock only from a majority](../keys/keys-just-retired.md), and the one that had committed showed it no longer.

**Fix.** No replica commits such a refusal until every replica has seen all its receipts, and one that has seen them takes it from one sender. The rest then have enough senders. A first cure took it from one sender on the strength of the replica's own lock, which [let a forgery in](../keys/own-lock-vouches-for-retired-keys.md).

**Test.** `TestARefusalThatOneReplicaOfFiveHasCommittedOutlastsAChangeOfKeys`, and `TestHistoryThatRestsOnRetiredKeysIsNotTakenFromOnePeerOfFour`.

**Cost.** A refusal without the agents takes one more message.
