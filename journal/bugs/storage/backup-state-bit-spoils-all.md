# One bit in a backup's state spoilt the whole backup

**How it showed.** Both `backup` and `restore` refused it, though the ledger and the vaults were whole.

**Found by.** A test of the backups, at 55123b86.

**Cause.** The state had one copy, which also named the backup's owner, and any damage was an error.

**Fix.** It has two copies, and each backup writes both afresh. If neither is whole, `restore` takes what is left of one, or none.

**Test.** `TestDamageToAnyFileOfABackupIsFoundAndMended`.

**Cost.** One more file, of the size of the state.
