# With the agents away and one line between replicas down, nothing was ever refused

**How it showed.** In a drill, two agents of four were cut off, and the replicas stood in a `star`. The interval had no outcome after two deadlines. Either fault alone did no harm.

**Found by.** A tester, on real processes. It came in with the cure of [another bug](../keys/own-lock-vouches-for-retired-keys.md), and was never released.

**Cause.** Since that cure, a replica commits a refusal without the agents only once every peer has seen all the receipts. But each replica sent only its own, so only the hub ever saw them all.

The simulator missed it for two reasons. No campaign kept a third of the agents away while a line between replicas stayed down. And the referee counted a replica with any broken line as faulty, so it would have asked for no progress.

**Fix.** When a replica repeats its receipt, it adds the others that it holds for the same ballot. It leaves out the receiver's own, since a whole refusal is committed at once, without the wait. The wait itself is unchanged. A liar gains nothing, since it could always send such a message, and each receipt in it is checked.

The simulator has a new harm, `Star`, and a new campaign, `Exodus`, which CI runs. The referee now asks for progress in a star.

**Test.** `TestReplicasThatStandInAStarRefuseWithoutTheAgents`, the campaign `TestReplicasRefuseByThemselvesWhileOneOfThemReachesAll`, and `TestReceiptsArePassedOnButNeverAsAWholeRefusal`.

**Cost.** A refusal in a star takes 250 ms longer than it did before either cure. It could [still be late](late-refusal-in-a-star.md), until a later cure.
