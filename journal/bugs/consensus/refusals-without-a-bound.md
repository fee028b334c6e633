# A liar could make a replica's list of refusals grow without end

**How it showed.** While the agents were away, a hostile leader could have a witness sign one refusal after another, each with another reason. The witness stored them all, and wrote the whole list with each. That came to about 12 MB for each day.

**Found by.** The work on [the forgotten refusal](forgotten-refusal-stops-the-pool.md), of which this was the cost.

**Cause.** A replica vouched for a lock by retired keys if it remembered that very refusal. If it forgot one, it could doubt a genuine lock that a peer held, and the pool stopped.

**Fix.** A replica [no longer needs to recognise such a lock](lock-that-one-replica-vouches-for.md) in order to sign for it. A voter now stores only the last refusal that it signed while not locked on it. Its ballot says whether a lock by retired keys may release the voter, and ballots only rise, so a flood takes nothing away. The lists of earlier programs are still read.

**Test.** `TestWhatAVoterStoresOfItsRefusalsDoesNotGrow`, `TestWhatAnAgentStoresOfItsRefusalsDoesNotGrow` and `TestTheListOfRefusalsThatAnEarlierProgramStoredIsRead`. `TestALiarThatHasOneReplicaForgetARefusalCannotStopThePool` still passes.

**Cost.** None.
