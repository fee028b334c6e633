# A tie that is turned round has its uneven angle limits reversed

**How it shows.** A tie has angle limits of -30 and 2 degrees, and so interface 1000000005. A new case turns it round, limits and all. `propose` declines the amendment, and asks for `-5` in place of `5` in that interface.
Once that is done, 88 MW cross the tie where the angle limit allows 35. Every region is present, and no dispatch lists it. The agent does warn that its file and the map have other signs. 42341437 does the same.

**Found by.** A test of amendments on real pools.

**Cause.** `checkTurnedTies` [wants every interface to change its sign](../inputs/turned-branch-reversed-an-interface.md) with a tie. But an angle limit's interface follows its branch: the new file has turned its limits already, so the map's sign turns them back.

**Tried, and undone.** f83343a2 wanted the same sign for an interface that `IsAngleLimit`. That cured this case, and a test of it on real pools found two worse ones, each with 88 MW where 35 may flow.
An input for that interface kept its old direction, with no warning. And files that were turned by hand, with `-5` and the same limits, had their right amendment declined.
The check cannot see the files. A cure must also mirror or doubt the interface's inputs when its branch turns, and have `rotate` allow only one way of writing the limits.

**Fix.** Nothing is turned round any more. [`pool recut`](../../decisions/register.md) turns a branch back with its limits, and `propose` and `consent` decline a tie that is turned.

**Tests.** `TestNoTieIsTurnedRound`, and the turned branches with uneven angle limits in `TestEveryPieceKeepsItsNumberAndDirectionThroughAYearOfHiddenChanges`.
