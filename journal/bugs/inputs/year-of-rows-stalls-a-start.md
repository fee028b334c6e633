# A year of rows in several files keeps a restarted agent out (open)

**How it showed.** Five valid files had a row each for 105,120 intervals, 6.5 MB in all. A restart took 18 s and 745 MB, and the region was left out of an interval.

**Found by.** A test of hostile and extreme inputs, on real processes.

**Cause.** The vault has a key for each interval and list. A start decodes them all, and then parses and packs the files again.

**Tried.** A profile of the store alone gave 9 s: 4 to read the vault, 2 to parse and 3 to pack. A start leaves long files whose rows the vault has to the next poll, and does not encode those rows again.
That took the case from 14.3 s and 737 MB to 7.6 s and 470 MB, which is only just in time. `TestAStartLeavesALongFileThatItHasAlreadyToTheNextPoll` covers it.
Keeping fewer rows in the vault would lose far plans with the disk, and a lower limit would reject files that are taken today. Neither was built.
The cure is to keep many intervals under one key, and to unpack them only as they come near. That changes what is stored.

**Test.** `TestAStartDoesNotUnpackEveryFarRowOfTheFiles`, which is expected to fail.

Taking a file of 200,000 rows had grown to 2.2 s, and it then missed its interval. It takes 0.95 s on four cores, since rows that need no claim get none, and each interval's lists are copied once. A start is no faster.
