# A scheduled rename came with an earlier change of equipment

**How it showed.** A unit was added from interval N, and another was renamed from N + 30. The agent used the new name from N. A trip under the name in force got 400, and the unit was dispatched at 122 MW.

**Found by.** A random test of the files, on real processes. A test of the first fix found the same with a rename that was only enrolled.

**Cause.** Both enrolled files fit the first roster, and the agent takes the newest. It undid only the names of earlier enrolments.

**Fix.** In a file that is not yet in place, the names of later enrolments give way too, and so do those of the one that awaits its amendment. `region.json` keeps them, since its operator may have edited it. A test of that fix found that such an edited name then ended with the change of equipment, if it had been enrolled for later. It is now kept in the waiting file too.

**Test.** `TestARenameDoesNotComeWithAnEarlierChangeOfEquipment`, `TestARenameAwaitsItsAmendment` and `TestAnEditedNameLastsWhileItsEnrolmentAwaitsAnAmendment`.

**Cost.** None.
