# A file of regions took no bus's name

**How it showed.** Every other file takes a name for a number.

**Found by.** A test of operators' own files.

**Cause.** It was read without the case's names.

**Fix.** It is read with them.

**Test.** `TestAFileOfRegionsMayGiveBusesByName`.

**Cost.** None.
