# A second reading of the short header, slack and the skeleton

This covers [the dispatch at every replica](../decisions/dispatch-at-once.md), [slack and missing regions](../decisions/lateness.md), and the sharing out of the skeleton.

## Found and cured

| | what happened | the cure | test, in `internal/lab/sim` |
| --- | --- | --- | --- |
| 1 | One agent that dropped its priced pairs had honest leaders sign eight dispatches that failed their audit, and each leader was deposed for it. Every such header needed only a lying witness for its majority. | The leader audits before it signs, as it did before. A dispatch that waits for a missing region already did, so there is now one way to issue one. | `TestNoHonestLeaderSignsADispatchThatFailsItsAudit` |
| 2 | A witness could hold the slack at the whole patience, in every turn. It signed headers for a turn of its own, and had the agents show them 1.4 s apart. By also withholding its copies it made the interval take 5.5 s. | Only headers of the present turn are timed. Nor does a step that outlasts its turn count from before that ended. | `TestAWitnessCannotMakeSlack` |
| 3 | A detour waited for the whole slack, and the patience for silence does not grow. So in a slow pool a region whose links to two replicas broke was left out, with nobody lying. | A missed heartbeat is given at most a third of the patience in slack. The same goes for putting off a request to a quiet agent. | `TestADetourOpensInTimeHoweverMuchSlackThereIs` |
| 4 | A witness could have an honest region left out, by withholding its survey. The rounds do not wait for one agent, and two copies of a skeleton of 423 kB then took 7 s of its 1 Mbit/s. | The clock of an agent that lacks a large skeleton stands for one copy from each replica, out of the account for its lines. | `TestAReplicaCannotHaveARegionLeftOutByWithholdingItsSkeleton` |

The first cure puts the audit back on the path: about 30 ms among 400 agents, by the earlier profile. It was not measured again.
We did not play the first through to a saved dispatch, which takes an agent that seals its altered part.
The fourth lets any agent of a pool with a large skeleton claim to lack it, and so gain up to 15 s until the pool hurries, as a large region already could.
Excused time also put off the central solve, though no allowance had paid for it. It no longer does: see `TestExcusedTimeDoesNotCountAsHeldUp`.
It is no cure where the copies that share a line need more than that: at 1 Mbit/s, about 1 MB of skeleton with three replicas, and 0.6 MB with five. Those two figures are worked out, not played.

## What held

- **The tests in which replicas lie still reach their checks.** We compared the blocks that the simulator's short tests cover in seven packages of the protocol, before and after these changes, and matched them by their text.
  Every block of a witness's checks, of `figures` and of `agent` that was reached and is still there is still reached. Eleven others are not. Nine of those turn away a spoilt or repeated message, or one that comes early;
  one convicts a double report by a second way, and one has an audit request wait for the briefs. The `Coup` plots bypass the replicas, and so never send a short header.
- **The changed tests** of these packages are as strict as before, or follow a promise that changed. `costsOnePatience` has a lower floor, which a direct test of the first dispatch's time makes up for.
  Another reader found that the cures above only add tests, and change none.

## Only read

- No honest leader could be named for an unaudited dispatch. A proof needs a bad endorsement or a broken pair across regions, and both were checked before the header.
- A dispatch, a refusal and a request for data all wait for a missing region's patience, at the leader and at each witness.
- An agent uses only a skeleton whose digest a certified update names. It works that digest out itself, also for one from its disk, so a stale or false one costs only a survey.
- A decision without its part is checked like any other, and the client verifies the binary form as it does the document.
- A leader's audit now has a witness's tolerance, where it had 0.7 of that. On another processor a witness could thus depose an honest leader at the very edge, though not name it.
- An update with a false survey is hashed once for each skeleton that the agent holds. One liar can add three to those in an interval.
