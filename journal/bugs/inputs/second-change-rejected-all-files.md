# After a second change of equipment, good files were rejected

**How it showed.** A retired unit's past row stayed in `offers.csv`. From the next change on every file was rejected, and a tripped unit got 149 MW.

**Found by.** A test of the operator's tools, on real processes.

**Cause.** Rows could name only the equipment of one former file.

**Fix.** They may name that of any version in the agent's folder. A planned row that an amendment has overtaken blocks nothing either.

**Test.** `TestAPastRowMayNameAUnitThatLeftSeveralChangesAgo`.

**Cost.** A folder that lacks the old version still rejects the row, and says which.
