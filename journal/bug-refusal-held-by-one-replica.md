# A refusal that one replica of five had committed stopped the pool when keys changed

**How it showed.** In the simulator, five replicas refused an interval by themselves, and only one of them got all the receipts. Then a replica was given new keys, and two were away or came back on old disks.
The other replicas never committed the refusal, or anything after it. A random sweep of such faults stalled in 6 of 717 runs, all with five replicas.

**Cause.** History that [rests on retired keys](bug-retired-keys.md) needed two senders of four, and only one had it. With two replicas away, the two that held its lock were too few to put it forward again.
Replicas on old disks would not help, since they [take such a lock only from a majority](bug-keys-just-retired.md), and the one that had committed showed it no longer.

**Fix.** A replica that has confirmed or adopted a refusal's lock takes that refusal from one sender. The rest then have enough senders.

**Test.** `TestARefusalThatOneReplicaOfFiveHasCommittedOutlastsAChangeOfKeys`, both cases of which fail without the fix, and `TestHistoryThatRestsOnRetiredKeysIsNotTakenFromOnePeerOfFour`.

**Cost.** By reading, a hostile replica with all the retired keys can complete a refusal whose lock its victim holds, though another outcome has replaced it. A running replica already took that as a single message.
