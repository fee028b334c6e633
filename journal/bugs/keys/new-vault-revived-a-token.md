# A new vault gave a withdrawn token its right back

**How it showed.** A standby that still listed the token took over, and `--vault-from none` followed. The token then got 204.

**Found by.** A test of takeovers and rotations.

**Cause.** Only the vault knew of the withdrawal.

**Fix.** A folder keeps each withdrawal that it has learnt of, and obeys those from its start.

**Test.** `TestAFolderRemembersAWithdrawalThatItsVaultHasLost`.

**Cost.** 70 bytes a token.
