# A replica that had rotated its keys could not open any enrolled stand-in

**How it showed.** Once two of three replicas had rotated, an amendment that needed an absent region's enrolled stand-in had every interval refused. Their folders did not serve for a rerun either.

**Found by.** A test of amendments on a real pool. No release has the bug.

**Cause.** A stand-in's key is wrapped for the replica's TLS key of that time. Retiring a generation keeps that key, but only the keyring was tried.

**Fix.** A replica and a rerun also try the retired TLS keys.

**Test.** `TestOnlyAReplicaReadsAnEnrolledStandInFromThePoolsFile`

**Cost.** None.
