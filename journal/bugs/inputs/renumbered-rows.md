# A row of a file passed to other equipment that had taken its number

**How it showed.** After a region was cut again, a planned outage in `outages.csv` opened another circuit.

**Found by.** The review of 582b9f50.

**Cause.** The check that numbers still mean the same equipment looked only at what the API had been given.

**Fix.** It looks at the numbers in the last good files too. Rows that give names are unaffected.

**Test.** `TestARowOfAFileNeverPassesToAnotherBranchWithItsNumber`.

**Cost.** The agent will not start even if the file has been mended meanwhile. Its operator must remove `inputs/accepted`, and send all inputs again.
