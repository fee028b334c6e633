# A RAWX file's lines had no resistance, and a misnamed field took its default

**How it showed.** The cost was $3,000/h, where the same grid in RAW gives $3,092.78. With `ratea` for `rate1`, a line had no limit.

**Found by.** A test of operators' own files, with `tieline solve`.

**Cause.** The list of a line's fields lacked `rpu`, and the test of the two formats left it at its default. Unknown fields were passed over, and so were rows under another key than `data`.

**Fix.** `rpu` is read. A table is refused if it has a field that the format does not know, and lacks one that is read.

**Test.** `TestRawAndRawxGiveOneGridWhenNoFieldHasItsDefault` and `TestARawxFieldUnderAnotherNameIsNotDropped`.

**Cost.** A `region.json` that was cut from a RAWX file must be cut again to have losses.
