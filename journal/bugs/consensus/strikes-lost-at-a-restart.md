# A replica forgot its strikes when it restarted

**How it showed.** Colluders that had run out of refusals got them all back once a majority of the replicas had restarted, as in an upgrade.

**Found by.** A reading of SECURITY.md against the promises.

**Cause.** Strikes were only in memory, and were dated by running time.

**Fix.** A replica stores them when it gives one, dated by its clock.

**Test.** `TestStrikesOutlastARestartButNotTheirDay`.

**Cost.** One small write in an interval whose time runs out. A restart does not clear [an honest region's strikes](strikes-of-an-honest-region.md) either.
