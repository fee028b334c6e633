# A new unit had all files rejected for a retired one's row

**How it showed.** A new unit got a retired one's number. No file was taken, and a unit that had tripped got 97 MW.

**Found by.** A test of amended inputs, on real processes.

**Cause.** The reader forgot a former name once its number was in use.

**Fix.** Rows under such names are read apart. Those that the store has, and that do not count, stay as they are. Any other is still rejected.

**Test.** `TestARetiredUnitsRowKeepsOutNoFileOnceItsNumberIsAnothers`.

**Cost.** Files with such rows are parsed twice.
