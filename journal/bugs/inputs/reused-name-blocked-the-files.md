# A name that had passed to a new unit blocked every file

**How it showed.** A unit was retired, and its name went to its successor. All the files were rejected as ambiguous, so a unit that was limited to 30 MW made 125.

**Found by.** A test of the suspects from a reading of the code, on real processes.

**Cause.** Names were looked up among those of the former, present and coming files together.

**Fix.** A name means what it does in the file of its row's interval. Other files count only for what that one lacks.

**Test.** `TestANameInAFileMeansWhatItDoesInItsRowsInterval`.

**Cost.** A past row goes by the present file's names, so it [followed a name to its new bearer](rows-and-namesakes.md).

## Still open

If a new unit shares the name of one that stays, a past row under that name is ambiguous, and all the files are rejected. `inputs.problem` names the row, but nothing warns beforehand. Give it the unit's number.
A test of the files found it. No fix has been tried: the row would have to be read by the file of its own interval, which the agent may no longer have. `TestAPastRowKeepsOutNoFileOnceAnotherUnitSharesItsName`

If one amendment retires a unit and gives its name to a new one, the old unit counts as renumbered. Any request that it ever had then keeps the region out until all inputs are discarded. `warnings` says so beforehand.
A test of the fixes found it. To doubt the request, as a row is, should cure it, which was not tried. `TestAUnitThatIsReplacedUnderItsNameKeepsNoRegionOut`
