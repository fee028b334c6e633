# A liar that completed a refusal at one replica, just as keys changed, stopped the pool

**How it showed.** In the simulator the agents are away, and the replicas refuse by themselves. Replica 3 keeps its receipt from replica 1, shows replica 2 all three, and falls silent. Replica 2 commits, and its news is lost until a replica has been given new keys. Nothing is committed after that, even with every agent back.

**Found by.** The cure of [a wrong answer](../keys/own-lock-vouches-for-retired-keys.md), of which this is the cost.

**Cause.** Replica 1 cannot take the refusal from one sender, since that might have forged it with the retired keys. Replica 2 voted no more in that interval, so replica 1 had no majority for anything else.

**Fix.** The pool commits the same refusal again, under the new keys. Replica 2 shows it, and the others treat it as [hearsay](lock-that-one-replica-vouches-for.md). So its claim to have committed keeps no replica or agent from rejoining, and a leader puts the refusal forward once the time is up. Replica 2 countersigns that and gives a new receipt, although it has closed the interval. With the agents' confirmation the refusal no longer rests on retired keys, and everyone takes it.

*Why an interval still has one outcome.* Nobody takes the refusal on replica 2's word: it is committed by the two usual rounds, in which every other voter keeps the usual rules. Replica 2 signs only for the outcome that it has committed, so its signatures can help no other. If it is the liar and the refusal is forged, then it has only suggested a refusal to a leader that found the time to be up. The formal model has the rule, with `retired=1`.

Replica 2 could not simply have waited for the others when it was shown the whole refusal, because an honest sender's peers may since have stopped.

At first this left out [agents at which the refusal was completed](refusal-completed-at-an-agent.md). [One way remains](replica-left-behind-a-completed-refusal.md), if the pool goes on without replica 1 before the keys change.

**Test.** `TestALiarThatCompletesARefusalAtOneReplicaAsKeysChangeCannotStopThePool`, `TestARefusalThatWasCompletedAtOneReplicaIsCommittedAgainWhicheverKeysChange` and `TestAReplicaSignsAgainOnlyForItsNewestOutcomeAndOnlyIfThatRestsOnRetiredKeys`.

**Cost.** The two replicas' ledgers then hold the same refusal with different signatures. Whoever holds the retired keys can make reads wait for one interval's outcome, as with a forged lock.
