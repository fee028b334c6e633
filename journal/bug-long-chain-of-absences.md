# Under hard limits, a long chain of overlapping absences has an interval refused

**How it showed.** A different third of the regions was absent in each interval, and nothing else changed. On 4 grids of 60, an interval failed after 20 to 26 turns.

**Cause.** Held outputs can pin a line at its limit, so each dispatch [gives way by 250 W more](stand-in.md#held-outputs-pin-lines-at-their-limits) than any that left one of its stand-ins. The optimiser uses all of that. It stops at 5 kW, which is half of what a right answer allows.

**Fix.** Still open. We tried not letting a stand-in inherit the relaxation, and the same grids then failed after 2 to 17 turns. Steps of 50 W pass this test, but only put the end at 100 turns, and a stand-in that is tight all round could then make the next interval infeasible. What is fixed is that [no honest region is left out](bug-failed-solve-blamed-on-the-oddest.md) for it. One interval with nobody absent ends a chain, and a pool with every penalty price has no hard limit to pin.

**Test.** `TestHeldOutputsThatPinALineAreNotRefusedAfterALongChainOfAbsences` in `internal/power/coordinator` is expected to fail.

**Cost.** None yet.
