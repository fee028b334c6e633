# A drill's attacker was named before its fault had begun

**How it showed.** On crowded cores, 4 of 48 runs of the outside check said that an honest agent had been named. The record marked both of its reports as
forged.

**Found by.** The review of 582b9f50.

**Cause.** Just after a readmission, a slow agent opened an interval under the old roster and then under the new, and its links delivered the two reports in
different orders. The drill's impostor started over whenever the roster differed, and so signed two openings in one incarnation.

**Fix.** The impostor starts over only for a newer roster. The real agent draws a new incarnation each time, and was not at fault.

**Test.** `TestAReportUnderAnOldRosterDoesNotMakeAnImpostorSignTwice`.

**Cost.** None.
