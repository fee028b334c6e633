# Tests changed with the skeleton's new way

- `rounds.TestALargeSurveyIsNotRepeatedWhileItIsOnItsWay`: the caller now decides what is large, so the case of a small survey is gone. Every small secure pool in the simulator needs those repeated. A restart is now a new link, and no longer a new incarnation.
- `detour_test.go` and `replica/detours_test.go` compare statuses with `reflect.DeepEqual`, since a status now holds a list.
- `harmless.txt` excuses four shortcuts, whose removal only costs time: three in `Audit.eachOutage`, and one in `Skeleton.validateBeyond`.
