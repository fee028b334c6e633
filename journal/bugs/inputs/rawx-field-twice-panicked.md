# A RAWX table with a repeated field could crash the reader

**How it showed.** With `xpu` twice, a `bp` at the end, and rows as long as without the repeat, reading the case panicked.

**Found by.** `FuzzFieldsOfCases`, in its first seconds.

**Cause.** The reader noted the repeat, and still looked into the first row by the fields' places.

**Fix.** It stops at the repeat.

**Test.** `TestBadRawxFilesNameTheirLine`.

**Cost.** None.
