# An upgrade made a second vault key

**How it showed.** An operator backed it up over the only good one.

**Found by.** A test of the upgrade.

**Cause.** An old copy cannot know that a vault has begun.

**Fix.** The key is derived from the party's last old keys. Asking the replicas would fail while they are stopped.

**Test.** `TestEveryCopyOfAFolderIsUpgradedToTheSameVaultKey`.

**Cost.** Those keys give the vault key. One that 55123b86 drew cannot be derived, so the message says to keep it.

**Still open.** This fix lets the old keys alone give the vault's key. We kept it, since the old bug lost data. `TestAnAgentsOldKeysAloneDoNotGiveItsVaultKey` is expected to fail.
