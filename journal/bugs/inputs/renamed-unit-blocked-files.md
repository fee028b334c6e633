# A past row under a renamed unit's old name kept out every file

**How it showed.** A feed appended rows by name. After an amendment renamed a unit, all files were rejected, and a unit that was derated to 30 MW made 110.

**Found by.** A test of the operator's procedures, on real processes.

**Cause.** A row under a former name was refused if it still counted, though the store had that very row. A bus's former name was not known at all.

**Fix.** A row that the store has stays as it is, for a bus too. A new row under the old name is refused.

**Test.** `TestARowUnderARenamedUnitsOldNameIsNotPassedOver` and `TestARowUnderARenamedBussOldNameKeepsOutNoFile`.

**Cost.** None.
