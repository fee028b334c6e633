# An honest absent region can have every interval refused (open)

**How it shows.** In each of these cases a pool of format 4 refuses intervals until the region answers. Format 3 went on, with its ties open.

**Found by.** A test of amendments on a real pool.

**Causes, and what was done.** The commands decline the first case, and say what to do. `--allow-refusals` overrules them, so that no one member can block an amendment.

| case | cause | what is declined |
| --- | --- | --- |
| An upgraded pool brings in N-1, or the loss of a unit. | The signed stand-in lacks figures, and the member has enrolled none. | `propose` and `consent` decline that amendment until each such member has. |
| A newcomer joins a pool with hard limits. | Its units are held at equal shares, which overload one of its own lines. | Nothing. We had `propose` decline a sure overload, and undid that. It also turned away the ordinary join in `TestNoWriteThatGot204IsLost`, whose region starts at once. |

**Fix of the second.** The stand-in [gives way](../../decisions/cuts.md), which has the costs. So does that of an absent region whose neighbour leaves a pool with hard limits.

**Tests.** `TestANewcomerThatHasYetToStartStopsNoPoolWithHardLimits`, `TestAFounderThatNeverConvergesCannotStopAPoolWithHardLimits`, `TestAnEnrolledGuessGivesWayBeforeAnyLimit`,
`TestAnAbsentRegionWhoseOnlyNeighbourLeavesStopsNoPoolWithHardLimits`, `TestALeaderHasNoSayInTheCuts` and `TestAnUpgradedPoolBeginsContingenciesOnlyOnceEveryMemberCouldBeHeld` pass.
`TestAnUpgradedPoolHoldsARegionThatIsAbsentWhenContingenciesBegin` is expected to fail.
