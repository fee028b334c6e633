# An edit of region.json was replaced

**How it showed.** A unit that was derated to 50 MW made 149.

**Found by.** A test of the operator's procedures.

**Cause.** The agent keeps a whole file for each set of equipment. It turned to another if one came into force after the edit, or if a part of the edit did not fit the enrolment.

**Fix.** A start compares the edit with the vault's file, figure by figure, and makes it in each file that is to take its place. Equipment is matched by name, or by place and number. Only what would change the enrolment is left out, with a warning.
A figure that the coming file changes itself stays as that has it, as an input for a later interval would. The vault notes those, or an edit that was made and taken back would take such a figure with it.

**Test.** `TestAnEditOutlastsAChangeOfEquipmentThatWasWaiting`, `TestAnEditIsNotUndoneBecauseAPartOfItIsNotEnrolled`, the two others in their file, and `TestAnEditIsCarriedToTheSameEquipmentAsFarAsItFits`.

**Cost.** One more file in `regions/` for each edit and waiting change. An edit counts only from a restart. One that a change overtakes is made in the new `region.json`: `TestAnEditOutlastsAChangeOfEquipmentThatComesBeforeTheRestart`.
