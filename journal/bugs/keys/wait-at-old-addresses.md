# `Await` and `Watch` waited for ever at replicas that had moved

**How it showed.** The three replicas moved to new addresses, one at a time, between two outcomes. `Watch` never gave another, although the same client's `InForce` had followed them.

**Found by.** A tester of the clients and connectors, on the real programs.

**Cause.** A wait took the replicas' addresses once, when it began. It also asked for amendments only when it met an outcome that needed them.

**Fix.** While a replica fails, a wait asks for amendments once a second, and it starts over when the addresses change. A client that was given its URLs keeps to those.

**Test.** `TestAWaitFollowsReplicasThatMove`.

**Cost.** One small request a second to each replica, from each wait, while one of them is down.
