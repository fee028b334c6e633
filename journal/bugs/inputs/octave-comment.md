# Rows in an Octave block comment became branches

**How it showed.** Rows of a MATPOWER table between the lines `#{` and `#}` were read as part of the grid.

**Found by.** The review of 582b9f50.

**Cause.** The reader knew `#` as a comment, but only `%{` as the start of a block.

**Fix.** It skips both kinds of block.

**Test.** `TestRowsInAnOctaveBlockCommentAreNotRead`.

**Cost.** None.
