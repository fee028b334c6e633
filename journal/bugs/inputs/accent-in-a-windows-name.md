# A name with an accent was lost in a file that Windows saved

**How it showed.** The bus MÜHLE of a RAW file could not be given by its name.

**Found by.** A test of operators' own files, with `tieline solve`.

**Cause.** Bytes that were not UTF-8 became question marks.

**Fix.** Every case and CSV file goes through `plaintext.Decode`, which reads such a file as Windows-1252.

**Test.** `TestANameKeepsItsAccentsInAFileThatWindowsSaved` and `TestANameIsFoundInAFileThatWindowsSaved`.

**Cost.** A `region.json` that was cut before keeps its question marks.
