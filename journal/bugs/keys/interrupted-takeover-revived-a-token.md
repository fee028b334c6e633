# A takeover that was interrupted gave a withdrawn token its right back

**How it showed.** The standby was killed before its first write, and started again. The token then stopped a unit in a saved dispatch.

**Found by.** Tests of the tokens and of takeovers.

**Cause.** The folder had had the vault's setup, so its old list passed for an edit that added the token.

**Fix.** A start takes no list for an edit. Only a reload gives a right back.

**Test.** `TestOnlyAReloadGivesAWithdrawnTokenItsRightBack`.

**Cost.** A token that is put back while the agent is stopped stays withdrawn, with a warning.
