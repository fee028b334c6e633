# Under hard limits, a long chain of overlapping absences had an interval refused

**How it showed.** A different third of the regions was absent in each interval, and nothing else changed. On 4 grids of 60, an interval failed after 20 to 26 turns.

**Found by.** The review of 582b9f50.

**Cause.** Held outputs can pin a line at its limit, so each dispatch [gives way by 250 W more](../../decisions/stand-in.md#held-outputs-pin-lines-at-their-limits) than any that left one of its stand-ins. The optimiser uses all of that. It stopped at 5 kW, which is half of what a right answer allows, and a pinned line then had no room at all.

**Fix.** After 19 steps the relaxation goes to 4.8 kW, and on from there in steps of a milliwatt. The branches' shares are no longer drawn afresh there, and an honest dispatch is exact, so that is room enough. On 300 grids with 60 turns each, steps of a tenth of a milliwatt passed too, and a hundredth failed once. We had tried not letting a stand-in inherit the relaxation, and the same grids then failed after 2 to 17 turns.

The steps still end at 5 kW, after 200,000 intervals, which is nearly two years at five minutes. One interval with nobody absent ends a chain. A hostile stand-in can be tighter than a fine step, as it could be at 5 kW before. Under hard limits its region could as well have an interval refused by claiming a load.

**Test.** `TestHeldOutputsThatPinALineAreNotRefusedAfterALongChainOfAbsences` in `internal/power/coordinator`, and `TestEveryStepOfRelaxationGivesRoomBeyondTheLast` in `internal/power/model`.

**Cost.** Format 2 allows the fine steps. A round of format 1 is judged as before, and nothing changes for a chain of under 20. Replicas that all lie could already choose among the steps while a region is absent, and so which of two limits binds if they are under 5 kW apart. Between 4.8 and 5 kW they can now also make two such limits fit exactly.

**Still open (R30).** Under ADMM one grid of 80 is refused at turn 35, where the steps are fine. Held outputs pin a line exactly, the rounds end in a close call, and the central solve finds the limits barely feasible.
Which turn fails depends on the last digits. `TestAPinnedLineSurvivesAStillLongerChainOfAbsencesUnderADMM` shows it.
