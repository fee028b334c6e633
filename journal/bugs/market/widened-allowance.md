# A leader could move money within what witnesses allow for rounding

**How it showed.** An agent that served a load of 8 million MW of its own let the leader price the wrong one of two full ties, for $140,000 an hour. A price of $90,000 in one corner let it move
1.2 MW of a shortage. With no help it moved 0.6 MW of a shortage in a pool of 12 GW, and [7.9 MW](../../decisions/last-digits.md#what-a-leader-can-still-move) on 10,000 buses. In a central solve, which any leader can bring
about, it moved 0.8 MW among 400 equal offers.

**Found by.** The review of 582b9f50.

**Cause.** The allowances grow with the pool's largest figures and its highest price, but the tilt that orders equal shortages does not. Witnesses compared a central solve to 10 kW
for each unit, and thousands of those add up.

**Fix.** The allowance on flows has a cap of 0.2 mW, which is a hundredth of what it was. No round of bids is the last if any price reaches $20,000, or if the allowance on prices could move
$1,000 an hour among the marginal offers (`Problem.leavesAChoice`). Such an interval ends in the central solve, where all the outputs together may differ from a witness's by 0.2 MW, or 0.1 MW moved.
At first only offers that were strictly between their limits counted. A leader could then push all but one of them to a limit, and so put the whole of a small shortage on one region: 0.21 MW, or $1,050 an hour.
An offer at a limit now counts too, if its price is within the allowance of a marginal one's.
Before that last change we played 2,000 new intervals of small pools of round numbers under each method, and 1,000 of awkward ones under bids, each against nine dishonest leaders. No price moved by more than $0.000001.
At most 0.06 MW of a shortage moved, which is $300 an hour.
[Two limits that fill together](two-full-limits.md) remain.

**Test.** `TestLeaderAndOneAgentCannotChooseWhichOfTwoFullTiesIsPriced`, `TestLeaderAndOneAgentCannotChooseWhoseLoadIsCutByAHighPrice`,
`TestLeaderCannotMoveAThousandDollarsOfASharedShortage`, `TestLeaderCannotEndAnIntervalWithASmallShortageAllInOneRegion` and `TestSmallShiftsInACentralSolveCannotAddUp`.

**Cost.** More intervals end in the central solve, which takes two more rounds and shows the replicas all the regions' data. At a shortage price of $5,000, that is any in which over about 1,300 MW of
load is partly cut. Of four market workloads that we tried, it was 7 of the 24 intervals of one on RTS-GMLC, and none on 2,000 or 10,000 buses.
With all loads 30% higher, it is that on both. Such an interval of 10,000 buses under N-1 then takes 5.7 s of one core without signatures, where it took 0.8 s: see [the idle rounds](../consensus/idle-rounds.md).
A pool that is held to many rounds [leaves that solve for the last](held-rounds-spent-on-the-central-solve.md).
