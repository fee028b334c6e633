# A region that was absent at its amendment was held with its retired line and the new one

**How it showed.** A region rebuilt a line, and left the old row in its file, out of service. The dispatch had both closed, so the real one carried 94 MW of 50 with nothing listed.

**Found by.** A test of amendments on a real pool. No release has the bug.

**Cause.** A refit took only new branches from the enrolled stand-in. It kept an old one's signed status, reactance and ratings.

**Fix.** `pool rotate` compares the new file with `region.json`, and the enrolled stand-in says which figures of which branches differ. The refit takes just those.
To take all would lose the region's outages and live ratings.

**That was not enough.** Later tests on real pools found these, each with an overload that no dispatch listed.

| case | cause | fix |
| --- | --- | --- |
| Two changes between dispatches, one that was undone, or one made in `region.json` itself. | The difference was from another file than the one behind the held stand-in. | The refit also opens the stand-in that was enrolled by the last dispatch. A figure that is still that one's is no input, and takes the new file's. |
| N-1 began, and a line that an input had closed was not watched. | An enrolled stand-in had no open lines. | It has them. |
| A stopped agent's new keys enrolled its former equipment. 55123b86 does that too. | Only a running agent replaces `region.json`. | `pool rotate` starts from the file that fits the newest roster. |

Reading also showed that emergency ratings were lost if N-1 was turned off and on. A refit now keeps them.

**Tests.** `TestAnAbsentRegionIsHeldOnWhatItsNewFileChangesOfOldBranches`, those in `sim/refit_test.go`, and `TestAStoppedAgentsEnrolledRegionIsTheOneThatTheRosterHas`.

**Cost.** A few bytes for each changed branch, and about 40 for each open line. Auditors and a rerun need the earlier key too. If the replicas have lost that, a region that changes its equipment must answer once.
A member's first enrolled stand-in has no earlier one, so there an edit of `region.json` that the agent never bid is not seen.
