# A large held region can force a dense central solve

**How it showed.** The largest of ten regions, in a grid of 4,500 buses, leaves a stand-in with an absurd loop and drops out. By the meter the central solve takes 1.64 s, against 0.24 s with the region present.
For a region of 15,000 buses among 70,000, one dense solve [took 84 s](../../decisions/lost-site.md), where the time limits allow 15.75. We have not played the liar at that size, nor in a whole pool.

**Found by.** The developer who had a large held region enter the solve by its own network.

**Cause.** A liar's network may differ from its sheet by more than the checks allow. So `tryConceding` answered any failed try with one by the stand-ins, whose lines have a term for each boundary bus.

**Fix.** That try is deleted. The solve [measures the difference and makes up for it](../../decisions/held-slips.md), and no stand-in is taken whose difference is gross.

**Test.** `TestALargeHeldRegionCannotForceADenseCentralSolve`, and for a liar who is short of absurd, `TestALargeHeldRegionWhoseSheetSlipsFromItsNetworkIsSolvedInOneTry`.
