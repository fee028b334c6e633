# An edit of region.json was replaced in silence

**How it showed.** A unit that was derated to 50 MW made 149.

**Found by.** A test of the operator's procedures.

**Cause.** The edit did not fit the enrolment, or an enrolled file came into force after it.

**Fix.** The agent warns of each. It does not merge the edit into the other file.

**Test.** None of the warnings. `TestAnEditOutlastsAChangeOfEquipmentThatWasWaiting` and `TestAnEditIsNotUndoneBecauseAPartOfItIsNotEnrolled` are expected to fail.

**Cost.** None.
