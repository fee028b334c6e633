# One capacitor magnifies an island's last watts in two stages

**How it showed.** With every region present and nothing listed, a tie rated at 200 MW was up to 0.32 MW over after an outage that was published as checked, and in another grid 0.03 MW over its normal rating. That is with the first bus as the slack bus.
With a unit at the capacitor's bus, its rounding alone put the tie 0.012 MW over by our own slack bus too. Commit 8ea4c56f gives the same figures.

**Found by.** A tester, on real processes.

**Cause.** A bus lies between a line and its capacitor. With the boundary held, 1 MW there reaches the boundary as 90 MW each way, and a region withholds an ordinary round only above 100. A tie then carries 90 of each MW that is sent between boundary buses, where 100 is allowed, or 900 after an outage, where 1,000 is.
Nobody multiplies the two. The interval ends in an ordinary round, so [the central solve's check](bug-imbalance-on-pairs-and-interfaces.md) never runs.

**Fix.** Still open, and nothing has been built. A region could withhold whenever its buses' power is magnified at all on its way to the boundary. But any ordinary series capacitor does that: at 70% compensation, over three times. Such pools would then disclose their data in every interval.
What should serve is for the equivalent to state that first factor, and for the replicas to call for the central solve when its product with the second is large.

**Test.** `TestACapacitorThatMagnifiesInTwoStagesOverloadsNoTie` in `internal/power/coordinator` is expected to fail.

**Cost.** None yet.
