# A tie that was turned round had its uneven angle limits reversed

**How it shows.** A tie has angle limits of -30 and 2 degrees, and so interface 1000000005. A new case turns it round, limits and all. `propose` declines the amendment, and asks for `-5` in place of `5` in that interface.
Once that is done, 88 MW cross the tie where the angle limit allows 35. Every region is present, and no dispatch lists it. The agent does warn that its file and the map have other signs. 42341437 does the same.

**Found by.** A test of amendments on real pools.

**Cause.** `checkTurnedTies` [wants every interface to change its sign](../inputs/turned-branch-reversed-an-interface.md) with a tie. But an angle limit's interface follows its branch: the new file has turned its limits already, so the map's sign turns them back.

**Fix.** For an interface that `IsAngleLimit`, `propose` and `consent` want the same sign, and decline the other. The case that showed it now has 34.9 MW.

**Test.** `TestATieWithUnevenAngleLimitsIsTurnedRoundUnderItsOwnSign`.

**Cost.** None.
