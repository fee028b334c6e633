# After a case got a new row, each unit ramped from another's set point

**How it showed.** A new unit was put into the middle of a MATPOWER case, so the later rows moved down. Every region cut its file again, and the amendment passed.
Units that can move 10 MW in an interval were then moved by up to 127 MW.

**Found by.** A tester, on real processes.

**Cause.** Set points pass from one roster to the next by the generators' numbers, as contingencies and interfaces do by the branches'. The runbook says to keep the numbers, but an agent checked that only for those for which it held inputs.

**Fix.** `propose` and `consent` compare the two rosters. They refuse if a number has come to a bus and name that another has left, or has left one to which another has come. A unit may still be added, removed, renamed or moved.
Ties and named lines are compared in the same way, if the pool has interfaces or a list of contingencies and the amendment leaves those as they were.

No roster can show a swap among unnamed units at one bus, among unnamed lines that moves no tie, or among equipment whose names follow its numbers. For those there is only the agent's own check of its inputs, and the runbook.
This is not counted as an open bug. Such a file is byte for byte that of an operator who has changed those units' limits and costs, which must be allowed. A number is then all that a unit is, and each number keeps its own ramp window.
Naming the units, by names that do not follow their numbers, lets the check see the swap.

**Test.** `TestNobodyConsentsToARosterThatGivesAUnitAnothersNumber` and `TestNobodyConsentsToNewNumbersForBranchesThatTheMarketGoesBy`.

**Cost.** A true change that looks like this, such as an unnamed unit that moves while a new one takes its bus, needs two amendments. It is a check before consent and no rule of the protocol, so old pools still verify.
