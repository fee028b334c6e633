# A rejected first file kept a region out after its next start

**How it showed.** A region was fed by its API. Its first file lacked `end`, and changed nothing. After a restart the region was absent, though its loads got 204, and nothing said why.

**Found by.** A test of the operator's procedures, on real processes.

**Cause.** A new agent must not bid its base case while its only files are bad. Every agent whose vault had no file counted as new.

**Fix.** One whose vault has a bid does not. One that does sit out for this says so in `inputs.problem`, and is not ready.

**Test.** `TestABadFirstFileKeepsOutOnlyARegionThatHasNeverBid`.

**Cost.** None.
