# Replicas that all lie could drop a named contingency, or invent an account of one

**How it showed.** On a lattice of 25 regions, two false sets of dockets passed every region's check. We ran those checks, and no whole pool.

1. A tower had one circuit out of service, and the loss of the other overloaded a line. The replicas gave the idle circuit to a far region, in a part that cut a busy bus off. The tower's region then counted the contingency as skipped, and looked at no pair.
2. They filed a contingency with false flows in a list that should have been empty, behind an entry of grade 0. A region took that for the true account, which is all that a price needs.

**Found by.** [A reading of the dockets](../../reviews/attack-speed.md).

**Cause.** Each statement was checked only by a region that was shown it. Nothing made the replicas show the far region its supposed part. And a list whose top is 0 is never shown to its owner.

**Fix.** The dispatch commits to a [census](../../../internal/power/contingency/docket_census.go): how many members each region holds, and how many of each contingency nobody does. A list whose top is 0 can show nothing.
A second tree by region would have done too, at a path for each part of each shared contingency.

**Test.** `TestReplicasThatAllLieCannotInventAPartForABranchThatIsOut`, `TestReplicasThatAllLieCannotHideAFalseAccountInAnEmptyList`, `TestNoRegionTakesAFalseDocketOfNamedContingencies`.

**Cost.** By its encoding, a docket has a byte or two more for each region, and two or three for each contingency that has a member out of service. That was not measured on a large pool.
