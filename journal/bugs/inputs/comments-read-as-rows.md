# A comment was read as a row, or refused as one

**How it showed.** Under a first column of the user's own, `# Forge,1,2,100` was a load of 100 MW. `# Monday, cold` was called cut short. A title with `March 1, 2027` was called a row above the header.

**Found by.** A test of operators' own files, with `tieline solve`.

**Cause.** A comment was known only after it had been split, and only if it had one cell. A line above the header was a row if any column had a number.

**Fix.** Comments are emptied before the rows are split. A line above the header is a row only if the format's first column can be read. `#Forge` among other rows is refused, since it could be either.

**Test.** `TestCommentsAndTitlesAreNeverRead`.

**Cost.** One more copy of the file in memory.
