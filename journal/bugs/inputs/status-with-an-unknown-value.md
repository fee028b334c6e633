# One unknown value let a status column be dropped

**How it showed.** Under the heading `state`, with the values `OUT`, `ON` and `ONREG`, the unit that was out made 210 MW. Format 3 refused the file.

**Found by.** A test of the fixes for wrong figures.

**Cause.** The test of values had replaced that of headings, and let go of a column at its first unknown value.

**Fix.** Both tests apply. A placeholder such as `n/a` counts as empty, and `OUT` or `O/S` counts under any heading.

**Test.** `TestAStatusColumnIsNotDroppedForOneUnknownValue`.

**Cost.** A `state` column that holds places needs another name, or an empty `status` beside it, as in format 3.
