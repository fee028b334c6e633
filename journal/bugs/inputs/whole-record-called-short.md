# A whole two-winding transformer was refused as cut short

**How it showed.** Written with whole numbers and no blanks, its `1,0` was said to be a possible decimal comma.

**Found by.** A test of operators' own files, with `tieline solve`.

**Cause.** A record counted as whole only with the most fields that its kind may have. Two of a two-winding transformer's lines are shorter, and so are some records of version 34.

**Fix.** Each kind has its true lengths, and all records of a kind must have the same one. A comma before a name that is in its place is never doubted.

**Test.** `TestAWholeRecordOfWholeNumbersHasNoDecimalComma`.

**Cost.** None.
