# `pool confirm` succeeded without mending a damaged `pool.json`

**How it showed.** The party's file was damaged but still parsed. Confirming a good copy reported success, and changed nothing.

**Found by.** The review of 582b9f50.

**Cause.** The file was left alone if it had as many amendments as the new one.

**Fix.** It is then checked in full, and replaced if that fails.

**Test.** `TestScripts/damaged_pool_file`.

**Cost.** One more reading of the file.
