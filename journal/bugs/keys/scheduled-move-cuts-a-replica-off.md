# A restart cut off a replica whose move was scheduled

**How it showed.** It listened only at its new address, while the others still dialled the old one.

**Found by.** A test of the amendments, at 55123b86.

**Cause.** It went by the newest roster in `pool.json`, and not by the one in force.

**Fix.** It goes by the roster of the present interval, and so listens at both places until the date.

**Test.** `TestAReplicaWhoseMoveIsScheduledListensWhereItIsUntilTheDate`.

**Cost.** None.
