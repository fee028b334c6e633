# An honest absent region can have every interval refused (open)

**How it shows.** In each of these cases a pool of format 4 refuses intervals until the region answers. Format 3 went on, with its ties open.

**Found by.** A test of amendments on a real pool.

**Causes, and what was weighed.** None of these cures was built.

| case | cause | cure |
| --- | --- | --- |
| An upgraded pool brings in N-1, or the loss of a unit. | The signed stand-in lacks figures, and the member has enrolled none. | Refuse that amendment until all have. Any one member could then block N-1. |
| So does a pool that has replaced most of its replicas. | The enrolled stand-in is [encrypted for the old ones](unusable-enrolled-stand-in.md). | Have replicas hand the keys to a new peer, which needs a new message. |
| A newcomer joins a pool with hard limits. | Its units are held at equal shares, which overload one of its own lines. | [Move the outputs](../../decisions/enrolled-stand-ins.md#what-it-says). That helps here, but made other overloads larger. |

Members avoid the first by enrolling stand-ins after the switch, and the second by enrolling with `--region` after a replica is replaced.

**Tests.** These are expected to fail: `TestAnUpgradedPoolHoldsARegionThatIsAbsentWhenContingenciesBegin`,
`TestReplicasThatWereReplacedHoldARegionThatIsAbsentWhenContingenciesBegin` and `TestANewcomerThatHasYetToStartStopsNoPoolWithHardLimits`.
