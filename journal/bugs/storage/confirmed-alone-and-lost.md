# Inputs that were confirmed while no replica was in reach could be lost unseen

**How it showed.** It is what [the replicas' notes](../inputs/lost-before-any-bid.md) first left. With every replica stopped, an agent confirmed an outage. Its folder was put back to a copy from before
that, the replicas returned, and the agent found nothing missing.

**Found by.** Reading the design of the notes.

**Cause.** An agent waited 2 s for the replicas, and then answered 204 without them. Until it had caught up with them again, only its own disk knew of the change.

**Fix.** One rule, with no exception: a change gets 204 only once a majority of the replicas have stored its note. Otherwise it gets 503 after 20 s, with an error that says that it is not confirmed.

Nothing less would do. Take two runs. In one, the agent is cut off, confirms an outage, and has its disk put back to a copy from just before. In the other,
it is cut off, is sent nothing, and restarts at the same moment. From then on every disk and every message is the same in both, so the agent must do the same in both. If it sits out, a plain restart
costs a region its place. If it bids, the outage is passed over. A note at one replica of three is no better, since the other two are enough for the agent to bid.

We first kept the 204, so that an operator could load its inputs before the pool starts, or while its line is down. That was a mistake, for it still can. The change is stored and bid whatever
the answer, and a 503 has always meant that it may have been. We make no exception for a pool that has not run yet, because an old disk cannot tell that the pool has run since.

A minority of the replicas cannot hold back a 204 while a quorum of the agents are up, who [now keep the note](../inputs/snapshot-hides-a-loss.md) in its place. A majority can, but they can stop the pool too.

**Test.** `TestAnOutageIsNotConfirmedWithoutAMajorityInReach` and `TestAChangeIsConfirmedOnlyOnceThePoolHasItsNote`. `TestInputsThatComeWhileNoReplicaIsInReachAreNotedLater` shows that the note follows by itself.

**Cost.** While an agent cannot reach a majority of the replicas, each request waits 20 s and gets 503. The pool could not dispatch that region then anyway. A feed that
sends its next request only after a 204 falls behind until the replicas are back. Files get no answer, so one that is written and lost while the agent is cut off still leaves no trace.
By the two runs above nothing could cure that. It breaks no promise either: the agent has confirmed that file to nobody, and no bid has used it. The same goes for a request that got 503, whose note one replica alone may hold.
