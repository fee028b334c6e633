# Inputs that are confirmed and lost while no replica is in reach are passed over

**How it showed.** It is what [the replicas' notes](bug-lost-before-any-bid.md) leave. With every replica stopped, an agent confirmed an outage. Its folder was put back to a copy from before
that, the replicas returned, and the agent found nothing missing.

**Cause.** An agent takes inputs even if the replicas are out of reach, or the pool has not started. Until it has caught up with them again, only its own disk knows of those.

**Fix.** Still open, and no fix exists while such inputs are confirmed. Take two runs. In one, the agent is cut off, confirms an outage, and has its disk put back to a copy from just before. In the other,
it is cut off, is sent nothing, and restarts at the same moment. From then on every disk and every message is the same in both, so the agent must do the same in both. If it sits out, a plain restart
costs a region its place. If it bids, the outage is passed over.

The only other way is to answer 503 until the replicas have the note. Then no operator could load its inputs before the pool starts, or have an outage confirmed while its own line is down. We kept the 204.
The window is as narrow as that allows: it closes by itself when the agent has caught up again, with no further request.

**Test.** `TestAnOutageThatWasConfirmedAndLostWithNoReplicaInReachIsNotPassedOver`, which is expected to fail. `TestInputsThatAreConfirmedWhileNoReplicaIsInReachAreNoted` shows the window closing.

**Cost.** After restoring an agent that was cut off, an operator must have its desks send their inputs again, as the runbook says. A desk that uses `?after=` is [told so](bug-after-is-silent.md).
