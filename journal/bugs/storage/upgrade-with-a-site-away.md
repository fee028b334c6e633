# With one site away, an upgraded pool saved nothing

**How it showed.** All of 15 intervals were refused.

**Found by.** A test of the upgrade.

**Cause.** Each replica waited for all its peers to give it vaults that did not exist.

**Fix.** One whose ledger ends at the switch has none to fetch.

**Test.** `TestOnlyAReplicaThatStoppedForTheSwitchHasNoVaultsToFetch`.

**Cost.** None.
