# With loss points far from the flows, an honest region can be left out

**How it showed.** In 12 of 400 harsh but valid pools with losses, the interval failed. They had points of up to ±1,000 MW, breakers, open lines, and scaled loads and offers.

**Found by.** [A review of the last cures](../../reviews/attack-last-cures.md). `408bb2c3` has it too.

**Cause.** Not found. In the three that we traced, the losses are negative, by 38 to 799 MW, and both tries of the central solve fail their exact checks.
In two, the losses' price is at its cap and the flows do not lose what the island was told. The third mostly fails checks of prices, and may have another cause.

**Fix.** Still open. No cure has been tried.

**Test.** `TestLossPointsFarFromTheFlowsLeaveNoHonestRegionOut` is expected to fail.
