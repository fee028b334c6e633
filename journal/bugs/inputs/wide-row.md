# One wide line stopped the reading of files, or ended the agent

**How it showed.** After a `loads.csv` with 4 MB on its header's line, no later file was read, and old loads were bid in silence. A line of 16 million commas took over 1 GiB, at every start.

**Found by.** A test of bad files, under a cap on memory.

**Cause.** A row had no bound. Each heading was searched for among all the others, and each cell takes some fifty bytes.

**Fix.** A CSV row may have 64 KiB, counting the lines that quotes join, and is measured before it is split. Headings are searched once for each of the format's columns. A RAW record may have 4,096 bytes, a RAWX row 1,024 values, and a MATPOWER case 100 nested blocks and 1,048,576 rows in a table.

**Test.** `TestARowThatIsTooWideIsRefusedBeforeItIsSplit` and `TestARecordThatIsTooWideIsRefused`.

**Cost.** None for a spreadsheet, which pads a row to at most 16,384 cells.
