# A unit that was off ran, if its status was under another heading

**How it showed.** With `running` or `In service?` for `status` in `offers.csv`, the column was dropped. The cost was $4,800/h for $7,500.

**Found by.** A test of operators' own files, with `tieline solve`.

**Cause.** The reader guessed from a list of words which headings could mean `status`.

**Fix.** [The column's values decide](../../decisions/unread-columns.md), whatever its heading.

**Test.** `TestAnUnreadColumnIsRefusedIfItCouldBeOneThatIsLeftOut`.

**Cost.** A file without `status`, whose own column holds only such values as 0 and 1, is refused until it has an empty `status` column.
