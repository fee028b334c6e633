# One region's new start of its vault failed other parties' backups

**How it showed.** After one region's `rotate --vault-from ENTRY`, `backup`, `audit` and `restore` exited 1 at every other agent, and said that an entry of that region was missing.
If the vault never had that entry, the replicas' failed too, and went on failing after the slip was mended. Nothing was lost. 55123b86 has neither bug.

**Found by.** A test of the operator's tools.

**Cause.** The fix for [a backup that lacked a vault](backup-lacked-a-vault.md) asks for each region's entries in force. It took the start that the roster names for one that the party had stored.

**Fix.** A backup is asked for a vault's new start only if something of the party's own names it: a later entry, a trace in its files, or an earlier backup. Asking an agent only for its own region cured just the first case.

**Tests.** `TestARegionThatStartsItsVaultAnewSpoilsNoOtherAgentsBackup`, `TestAStartFromAnEntryThatNeverWasSpoilsNoReplicasBackup`.

**Cost.** Until the region's agent has written again, a first backup takes a party that has lost that entry's whole file for one that never had it.
