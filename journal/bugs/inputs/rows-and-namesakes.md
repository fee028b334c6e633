# A row went to the wrong unit when a name or a number was used again

**How it showed.** A retired unit's row, which switched it off, was bid for a new unit that got its name. That made 0 MW and not 150, with no warning.
A new row that switched off a new unit did not count, because a retired unit with its number had the same row.

**Found by.** A test of the files, on real processes.

**Cause.** Rows are read again under each new `region.json`, and were known only by their numbers and figures.

**Fix.** A row that comes back under another number, with the same name, interval and figures, is the old one. It lapses with a warning if it is from before the present roster, and is otherwise [doubted](../../decisions/doubts.md).
So is one whose name goes to another number and another bus in one amendment. A row under the old number is new if it names something that shares no part of the old name.

That first fix had two faults, which a test of it found on real processes:

- All units of a plant share a part of their names, so a new row for `Harbour (12-2)` was doubted, or lapsed, if the retired `Harbour (12-1)` had the same. Now a form of a name counts only if the file uses it.
- A lapsed row looked like a newcomer's once its unit was renamed, and was bid again. Now a lapsed claim follows its equipment's name.

**Test.** `TestARetiredUnitsPastRowIsNotBidForOneThatGetsItsName`, `TestARowThatNamesANewUnitCountsThoughARetiredOneWithItsNumberHadTheSame` and the others in `namesakes_test.go`.

**Cost.** A doubt of this kind is named only once the file is read again, which may be at the change. A vault that never had the old row takes it for the name's present bearer.
