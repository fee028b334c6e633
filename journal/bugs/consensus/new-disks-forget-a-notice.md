# An interval was saved after every replica had given notice of its refusal

**How it showed.** In a pool on demand with no quorum, two replicas got new disks in turn. When the agents returned, both signed a dispatch while they served the notice.

**Found by.** A test of the core under faults, at 55123b86.

**Cause.** Only giving a notice bound a replica, and not holding one.

**Fix.** The signer holds the whole notice, and keeps to it.

**Test.** `TestAReplicaKeepsToANoticeThatItHasForgottenGiving`.

**Cost.** If every replica loses its disk during one notice, and a void lock then turns up, a pool on demand has no pledges left to release it.
