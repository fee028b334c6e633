# A second reading of the short header, slack and the skeleton

This covers [the dispatch at every replica](dispatch-at-once.md), [slack and missing regions](lateness.md), and the sharing out of the skeleton.

## Found and cured

| | what happened | the cure | test, in `internal/lab/sim` |
| --- | --- | --- | --- |
| 1 | One agent that dropped its priced pairs had honest leaders sign eight dispatches that failed their audit, and each leader was deposed for it. Every such header needed only a lying witness for its majority. | The leader audits before it signs, as it did before. A dispatch that waits for a missing region already did, so there is now one way to issue one. | `TestNoHonestLeaderSignsADispatchThatFailsItsAudit` |
| 2 | A witness could hold the slack at the whole patience, in every turn. It signed headers for a turn of its own, and had the agents show them 1.4 s apart. By also withholding its copies it made the interval take 5.5 s. | Only headers of the present turn are timed. Nor does a step that outlasts its turn count from before that ended. | `TestAWitnessCannotMakeSlack` |
| 3 | A detour waited for the whole slack, and the patience for silence does not grow. So in a slow pool a region whose links to two replicas broke was left out, with nobody lying. | A missed heartbeat is given at most a third of the patience in slack. The same goes for putting off a request to a quiet agent. | `TestADetourOpensInTimeHoweverMuchSlackThereIs` |

The first cure puts the audit back on the path: about 30 ms among 400 agents, by the earlier profile. It was not measured again.
We did not play the first through to a saved dispatch, which takes an agent that seals its altered part.
