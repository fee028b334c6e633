# A unit's new name was unknown, or its old one kept out the files

**How it showed.** After an amendment that only renamed a unit, a trip under the new name got 400. After an edit that renamed one, a past row under the old name had all files rejected, and a waiting change of equipment undid the edit.

**Found by.** A test of the inputs, on real processes.

**Cause.** The old file still fitted the enrolment. An edit left no version with the old names, and names were not carried to other versions.

**Fix.** A file with an earlier enrolment's names gets the enrolled ones, and keeps its figures. An edit of names keeps the unedited file in `regions/`, and is carried as figures are.

**Test.** `TestAnAgentKnowsANameThatItHasEnrolledAndKeepsItsEdits` and `TestANameThatIsEditedKeepsOutNoFileAndOutlastsAChangeOfEquipment`.

**Cost.** [Some mixtures of edits and enrolments](edited-names.md) still leave a name unknown.
