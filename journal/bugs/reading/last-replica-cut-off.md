# The client gave up on the last replica before it could say what it knew

**How it showed.** With two of three replicas down, `InForce` gave a plain error and no last known dispatch. `TestOpenAPIDescribesARealPool` failed so once, on a busy machine.

**Found by.** A run of CI.

**Cause.** Once no majority could answer, the client went on for 3 s. A replica that is alone waits 2 s for its peers first, which left one second for a busy machine or a slow line.

**Fix.** After those 3 s, `InForce` gives up only once some replica has said what it last knew. Until then each request has its own 30 s.

**Test.** `TestTheLastReplicaIsHeardHoweverSoonTheOthersFail`, on a fake clock.

**Cost.** If two replicas refuse connections and the third is silent, the error comes after 30 s, as it does when all are silent.
