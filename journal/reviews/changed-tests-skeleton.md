# Tests changed with the skeleton's new way

- `rounds.TestALargeSurveyIsNotRepeatedWhileItIsOnItsWay`: the caller now decides what is large, so the case of a small survey is gone. Every small secure pool in the simulator needs those repeated. A restart is now a new link, and no longer a new incarnation.
- `detour_test.go` and `replica/detours_test.go` compare statuses with `reflect.DeepEqual`, since a status now holds a list.
- `harmless.txt` excuses four shortcuts, whose removal only costs time: three in `Audit.eachOutage`, and one in `Skeleton.validateBeyond`.

## With packed surveys

- `agent.TestASkeletonLargerThanAFrameIsNotKept`: a survey's equivalents are now held to their bounds as they are unpacked, so the oversized one fails there. The test then builds on it, to reach the check of the whole size.
- Three tests beside it spoil a link of the first region before packing, where they spoiled one of the second in the message.
- `sim.TestAReplicaCannotHaveARegionLeftOutByWithholdingAVeryLargeSkeleton` is no longer expected to fail. Its pool is the same, but packing makes its skeleton about a tenth smaller.
- `bench/run crowd` has a deadline of 120 s in place of 60. Its limits are the same.

A second reader has given [a verdict](promises-new-market.md#changed-tests).

## Put back

`bench/run crowd` has its deadline of 60 s again. It has not been run since, and its last run missed its limits even at 120 s.
Drills still cannot keep a quorum away for two intervals, since they open none until the last is committed. `TestAPoolWhoseQuorumIsAwayForTwoIntervalsRefusesBothAndGoesOn` plays that in the simulator, with five agents of eight, and passes.
