# Agents sealed a contingency that does not exist

**How it showed.** A radial tie was at its emergency rating. Replicas that all lied said that this was after the loss of branch 987654, and every agent sealed that.

**Found by.** The review of 582b9f50.

**Cause.** Any outage that leaves a branch alone makes the same limit, so the audit took any name. A pool that guards against all outages has no list to look it up in.

**Fix.** Agents, auditors and witnesses see that some member has the branch (`dispatch.CheckContingencies`). Replicas that all lie can still name another real branch for such a limit,
which changes no output, price or overload.

**Test.** `TestReplicasCannotSealAContingencyThatDoesNotExist`, and a case of `TestAPricedPairIsThePoolsAndTheSameForBothItsRegions`.

**Cost.** None.
