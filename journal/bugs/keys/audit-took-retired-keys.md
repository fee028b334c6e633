# `audit`, `export` and a client of one replica believed a refusal that retired keys had forged

**How it showed.** All three replicas had been given new keys, and eleven intervals were saved. A liar with the old keys ended its ledger with a refusal of intervals 3 to 11. `tieline audit` called that ledger genuine, from a folder or with `--url`, and `export` and the console showed it.

**Found by.** A tester of the clients and connectors, on the real programs.

**Cause.** [The rule about retired keys](retired-keys.md) was missing in two readers. That of a folder only verified signatures. The client asked for a majority of the URLs that it had, so one liar could be its own majority.

**Fix.** Both now use the rule for a reader that is offline (`Outcome.BearerIn`). Such a refusal counts only if the same history goes on to an outcome which does not rest on retired keys, and which follows the same dispatch. Our first cure did not fetch the roster of that later outcome, and a second tester had `Watch` stop there for good.

**Test.** `TestALedgerThatEndsInARefusalByRetiredKeysIsNotCalledGenuine` and `TestAClientOfOneReplicaTakesNoRefusalThatRetiredKeysHaveForged`. `TestAClientOfOneReplicaFetchesTheRosterOfTheOutcomeThatBearsOutARefusal` is for the first cure's fault.

**Cost.** A true refusal that only replicas signed is reported as a problem by those readers too, from when the keys change until the ledger has an outcome under the new ones. A backup that ends in one stays so until it is brought up to date. That breaks a promise, which `TestABackupThatEndsInATrueRefusalPassesTheAuditAfterKeysHaveChanged` shows as an expected failure. No cure exists, since a thief of the old keys could write the same ledger.

**In format 3.** Mended, by [committing in one way only](../../decisions/one-way-to-commit.md). [Its tests changed](../../reviews/changed-tests-commit.md) with that.
